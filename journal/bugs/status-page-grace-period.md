# The status page said "Serving" while members had not started

**Found by** a model, testing. In five domains of two hosts, all managers were killed and only the standbys restarted. For 18 s the banner was green, while every request failed.

**Cause.** The page counts members outside missing domains and down hosts. A validator reports a host that it has never heard only after the grace period.

**Fix.** For a grace period and 2 s after its host's start or a stall, the page says "Starting" in place of "Serving". Clusters with one host in each domain keep their verdict.
An exact verdict needs a new report on the log or queries to other hosts; neither was tried.

**Tests.** `HealthSummaryTest.hostsThatMayNotHaveStartedAreNotReportedAsServing` failed without the fix. `LogResumptionTest` covers the period. On real processes, "Starting" now changes directly to "Not serving".

**Cost.** The banner is yellow for 22 s even if every host has started. If one other domain restarts without a stall, its absent hosts still count for a grace period.
