# Withholding members fail the first requests (open)

**Found by** a model that [restored a loosened check](../loosened-checks.md). In the simulator, four members of seven under `withhold-replies` failed 16, 5 and 10 requests in three seeds, all sent in the first 0.9 s.

**Cause,** by reading. Witnesses allow 3 s of lateness, so that a pause of 2 s displaces nobody. The complaints and the substitutes' joins then outlast the oldest requests' timeout of 5 s.

**Not fixed.** Until then, such members look like paused ones, and [no size of the bucket](../review-probes.md#open) suits both.

**Test.** `BlockingMembersTest.fourWithholdingMembersOfSevenFailNoRequest` is an expected failure.
