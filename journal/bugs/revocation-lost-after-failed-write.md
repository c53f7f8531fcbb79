# A failed write lost a revoked receipt

A model found it by reading, and another reproduced it on real processes. A revocation during a full disk was missing after the
gateway's restart.

**Cause.** `JsonLineWriter` dropped the lines of a failed write, as is right only for the access log.

**Fix.** A durable writer keeps them and writes them again. `RevokedReceipts` ignores the duplicates that this can cause. If the
disk still fails when the gateway stops, the lines are lost, and it logs that.

**Test.** `JsonLineWriterTest` failed while the lines were dropped. The finder's reproduction script exits 0.

**Cost.** None.
