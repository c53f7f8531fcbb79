# A feigned gap added to the tolerated pause

A model found it while reviewing probes. Under `feign-gap`, members delayed each header by the allowance and a gap's extension, so requests took 2.6 s.
A pause of 2.7 s then failed them, every 15 s, and was tolerated.

**Cause.** A gap's extension was no lateness, so the buckets were still empty when the pause began.

**Fix.** While a blocked group waits for a member's extension, that member's buckets hold as much less. The long-term bucket of a displaced domain no longer
leaks during its absence, so on its return the first use of an extension in a blocked group causes complaints.

**Rejected by reasoning.** Counting every extension as lateness would let a captured group displace the members that it starves. Granting none where q > f would
pass the small tests and change nothing with 40 domains.

| simulated `feign-gap`, no processor time | failed | the last was sent after |
|---|---|---|
| 7 domains, four seeds, 100 s | 6 to 9 of about 2,100 | 12.8 s |
| 19 domains, two seeds, 65 s | 19 and 25 of about 1,450 | 13.7 s |
| 40 domains, one seed, 36 s | 15 of 773 | 12.7 s |
| 13 domains, two seeds, 50 s, with pauses shortened to 1.8 s to fit the new tolerance | 0 and 1 of about 1,200 | 6.3 s |

The unchanged behavior now exceeds the tolerance, and is displaced in its second pause. The requests that are open then still fail. An attacker can choose that moment,
as it can choose when to fall silent, and pays with its members.

## Second fix

In groups of 7, members often stayed until their third pause. A witness is asked once a second, so the age of its oldest demand at the start of a pause varies by a second.
A pause could fail the oldest requests while less than a majority of witnesses found it too long.

The wait for an extension now fills the short-term bucket up to its last second, in place of the fixed deduction. One gap and a pause get 3.5 s as before. After constant gaps they get 2.5 s.

| 13 domains, 3, 4 and 4 hostile members, seeds 1 to 6, 40 s: runs with a failure after 15 s | before | after |
|---|---|---|
| Pauses of 2.7 s, as in `feign-gap` | 2 | 0 |
| Shortened to 2 s | 2 | 0 |

Pauses of 1.7 s failed no request after 15 s even before. A fixed deduction of 1.5 s was tried first, and failed one run each with 1.7 and 2 s.

**Tests.** `AvailabilityUnderAttackTest.feignedGapsFailNoRequestAfterFifteenSeconds` and `BlockingMembersTest.feignedGapsInGroupsOfSevenFailNoRequestAfterFifteenSeconds` (12 seeds) were expected failures.

**Cost.** A correct member that keeps lacking batches in a blocked group is displaced after 1 s of lateness instead of 3.
