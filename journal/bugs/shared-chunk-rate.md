# Hostile learners took a source's whole transfer rate

**Found by** a model, by reading 0.4.0, and then reproduced in the replica harness. Three learners that asked every millisecond left a correct one no chunk in 2 s.

**Cause.** A source's rates for learners were single timers. A refused request is not queued, and a correct download repeats it after up to 500 ms, so whoever asked most often got every chunk.

**Fix.** A refusal reserves a turn for the requester's domain, after those that already wait (`SharedChunkRate`). A chunk that is served in its turn counts against the rate too.
The turns use at most half of the rate. With the whole rate, four downloads from one source ended together and none became a source early, which failed a test of `TransferTest`.
A fixed share for each domain was not built, because a domain that asks for less would leave the rate unused.

**Cost.** None measured. The test also bounds the source's total at 110% of its rate.

**Test.** `LearnerChunkRateTest` failed without the fix. It does not cover the lower rate of a busy source, which uses the same class.
