# Withholding makes endorsements saturate busy hosts

A model [found it](relays-starve-probes.md#a-second-fix-undone) in the simulator: under `withhold-replies`, failures rise until nearly all requests time out.
Another isolated the cause with patched builds, one seed each.

| failed requests | 16 domains, 24 groups of 7, slowdown 5, 45 s | 10 domains, 12 groups of 4, slowdown 9, 30 s |
|---|---|---|
| Unchanged | 68% | 40% |
| The hostile domains crash instead | None after 6 s; stopped after 30 s | 0.7%, all sent in the first second |
| **No endorsements are required** | **0.6%, all sent in the first 3 s** | **0.7%, all sent in the first 2 s** |
| A: saturated hosts ask no further endorsers | 65% | |
| B: retired copies stop fetching after a stall of 500 ms | 55% | |
| B, and C: saturated members fetch only after a stall of 1 s | 20%, and rising at the end | 26% in 40 s |
| A, B and C | 36% | 31% in 40 s |
| D: all members of a host in purgatory are displaceable | 71% | 57% in 40 s |
| B, C and D | | 20% in 40 s |

**Cause.** Where q is at most f, each withheld vote or header costs storage votes and [endorsements](../../docs/endorsements.md). A member that blocks no quorum gets no complaint, so that work lasts,
and saturates hosts that were about 80% busy. One hostile member in each group of 4 suffices.

Saturation then sustains itself. Timeouts cause more proofs, fetches and probes between correct hosts, and saturated witnesses count no lateness. With D, the 10 domains had no hostile member
from 9 s on, and still collapsed. At 12 s, correct hosts sent each other 2.4 times the endorsement bytes of the run with crashes, and nearly as many to hostile endorsers.

**Not fixed.** No combination ended the collapse, so none was kept. Endorsements prevent wrong results, and must stay. Refusing requests earlier was not tried.

**Test.** `AvailabilityUnderAttackTest.withheldRepliesThatNeedEndorsersFailNoRequestAfterFifteenSeconds` is an expected failure.

**A checker's finding.** After about 20 s of the 16-domain run, `VoteChecker` reports a storage vote for a batch that is not stored. The batch had expired 34 ms earlier in the host's log time,
so the log cannot count that vote. The patched runs printed this and continued. It was [fixed later](expired-vote-on-validator-host.md).

At 460eb209, this run also failed `REPLACEMENT_DEADLINE`. That it has the same cause was not confirmed.

    bin/cordon-simulator attack --domains 16 --hostile-members 1,2,3 --copies 8 --cpu-slowdown 5 --behaviors withhold-replies --duration-ms 45000

**Resolution.** See [partial copies](../partial-copies.md#saturation). The test now passes.
