# `init-host` gave a moved host its genesis address

**Found by** a model, testing real processes. The rebuilt host was ready, but no client reached it.

**Cause.** If the genesis file had the key, the command read nothing else.

**Fix.** It reads `epochs.json`, and asks the cluster unless the key is both known and unused. It writes the current address and the epochs.

**Cost.** Rebuilding a host while the cluster is down can take 10 s, and then uses the known epochs.

**Test.** `InitHostTest.aMovedGenesisHostGetsItsCurrentPortAndTheEpochs` failed without the fix. The finder's reproduction script passes at bce0f564.
