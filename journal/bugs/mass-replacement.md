# A mass replacement took longer than its transfers needed

**Found by** a model, on 400 machines: when 13 of 40 domains flooded and resigned, 11 of 554 replacements took over 30 s. **It is only partly fixed.**

**Measured on** the model of `MassReplacementTest`: the production state machine, 40 domains of 10 hosts, 300 objects, and hosts that download one state at a time.
Nothing was measured on real machines. About 490 states go to the 189 correct hosts that are no standby, so the best schedule has three transfers a host.

**Causes.** A vacancy waited for a slot in its best-ranked domain, so the busiest domain needed four transfers a host. Wider attempts put further candidates
beside those that were advancing. A transfer lost its slot after 20 s even if it reported progress, and newer ones then preempted it.

**Fix,** from protocol version 3. From its second attempt, a vacancy without a slot takes the best domain that has one. A group whose vacancies all have an advancing
candidate gets further ones only on idle hosts. An urgent transfer keeps its slot while it advances.

| seconds until every group is full, three rankings | 6 s a transfer | 9 s |
|---|---|---|
| Before | 24 | over 35 |
| Any domain with a slot | 21 | over 35 |
| Also no further candidates at all. Rejected, because one false report would block a vacancy. | 18 | 27 |
| Instead, further candidates on idle hosts; with [reserved vacancies](overtaken-transfers.md) | 20.1 | 27 twice, over 35 once |
| Also slots for advancing transfers (chosen) | 20.1 | 27 |

With 9 s transfers, 18 to 21 correct candidates are cancelled, where 213 to 271 were. With 6 s, the cancelled work is 11 to 15% of the rest, and was 6 to 17%.
False reports of the resigning domains first undid the gain, so an ineligible domain's candidate does not count.

**Cost.** When 13 domains resign from two hosts each, and so stay eligible, and stall, 3 s transfers took 17.4 and 19.3 s (two rankings). They took 17.4 and 14.6 s.

**Test.** `MassReplacementTest.noHostReceivesMoreThanItsShareOfTheStatesOfThirteenResigningDomains`, with 9.5 s transfers, failed without the fix. It takes 28.5 s. The finder's scenario needs separate machines, and was not rerun.

**Open.** The 400 machines finished 18 states a second, which is 10.5 s for each of 189 hosts. The model then still needs over 35 s, and no schedule on those hosts is below 31.5 s.
The expected failure, `transfersDuringAFloodReplaceThirteenResigningDomainsWithinThirtySeconds`, has transfers of 15 s. Even on all 270 correct hosts, 490 states would then take the whole 30 s, so only faster or fewer transfers can fix it.
With three hosts a domain and 3 s transfers, a similar model needs 33 to 35 s, before and after. Transfers to standbys [silenced validators](../recovery-at-scale.md), so they were not tried again.
A second spare would save transfers, but costs every cluster an eighth more memory and execution, and was not tried.
