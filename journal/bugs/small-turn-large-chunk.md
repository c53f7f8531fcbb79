# A turn for a small chunk admitted a large one

**Found by** a model, by reading. Another model reproduced it in a unit test: a domain that asked for a small and a large chunk in each millisecond got 33 times the source's rate for learners. It was not run on processes.

**Cause.** `SharedChunkRate` computed a turn's time from the cost of the first refused request. Any later request of the domain could use that turn, and turns do not wait for the rate.
The attacker needs candidates of a small and a large object on one source. The free copies of each candidate still bounded its total.

**Fix.** A turn's time follows the largest chunk that its domain has requested since the refusal. Computing it for each request instead would let a correct domain's small chunks take every turn from its large ones.

**Test.** Both tests of `SharedChunkRateTest` fail without the fix.

**Cost.** A domain's small chunk can wait for the turn of its large one, as it already did when the large one was refused first.
