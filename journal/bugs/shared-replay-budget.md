# Flooded objects took a host's whole budget for repeats

**Found by** a model, by reading. Another model reproduced it.

**How it showed.** While a client flooded three objects with expired requests, another client's repeats to a fourth object
of that host got no receipt until the flood ended, up to 2.3 s later.

**Cause.** `ReplayFilter` allows a host one batch without a new request in 4 rounds, over all objects. The objects that
asked first in a round took every token.

**Fix.** An object leaves 32 of the host's 64 tokens to the others, and one fewer for each 4 rounds since its last such
batch. So the object that has waited longest goes first. The voters' rule is unchanged.

**Test.** `SharedReplayBudgetTest` fails without the fix.

**Cost.** Objects with a recent repeat share a burst of 8 such batches instead of 16. Objects that have had none for 128
rounds are equal, so a flood of more than 32 objects of one host still competes with an idle one.
With 48 flooded objects, a repeat is refused after 4 s. `fortyEightFloodedObjectsDelayNoRepeatToAnIdleOne` is the expected failure.
