# The status page's verdict was wrong in both directions

**Found** by a model that watched the page while it stopped managers.

| the page said | cause | fix |
|---|---|---|
| "Serving" for 20 s, while objects could not certify | It counted members that were unreachable but not yet convicted | A quorum needs members outside missing domains and down hosts |
| "Serving" for 2 s with six of seven domains missing | A negative tolerance was treated as zero | Too few domains are "Not serving" |
| "Not serving", while every retry succeeded | It took one host's failed attempts for failed requests | They have their own red banner |

By reading, unconfirmed log time had the verdict "Serving" too. It is "Not serving" now.

**Tests.** All four of `HealthSummaryTest` failed on the old page. With two of four real managers killed, the banner changed after about 1.3 s, and the stall's message came after 2.5 s.
The other cases were not repeated on real processes.

**Limit.** A domain counts as missing after 1 s of silence. The page does not ask other hosts, so only `cordon status` shows a reachable member that does not serve.

**Cost.** Only the page changed. Its rendering time was not measured.
