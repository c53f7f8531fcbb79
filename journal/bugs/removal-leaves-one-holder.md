# Open: a removal leaves one correct holder of the latest writes

**Found by** a model, reading, and reproduced in the simulator. With 13 domains, four hostile members and two correct learners hold the latest writes. One learner's host is removed, the other loses its disk before a transfer ends, and the members erase theirs. Then 54 reads had no receipt. The same run without the removal read everything back.

**Cause.** `RemovalBudget` lets a removal use up the second correct copy, which is the one that tolerates a disk loss.

**No fix was built, for lack of time.** These were considered:

| option | result of the argument |
|---|---|
| Accept a removal only when the head has settled | The removed host can be one of that checkpoint's f + 2 holders |
| Drain first | A drained host still endorses, so it can hold later writes |
| Two phases: stop counting the host's copies and its storage votes, and revoke its key after a later checkpoint has settled | Would close it. It needs a host state in ordering and placement, a timeout, and an exception for stolen keys. |

**Test.** `LaggingLearnerRemovalTest.writesReadBackAfterARemovalAndTheDiskLossOfTheOtherCorrectHolder` is an expected failure.
