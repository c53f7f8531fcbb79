# After growth, f domains with old data continued an earlier epoch

**Found by** a model, testing real processes. A cluster grew from 4 to 10 domains, and three restarted with `data/` from before. They were a quorum of epoch 0, and approved a prescription's only fill again
for a client with only the genesis file. Their certificate also halted all seven intact managers.

**Cause.** Only `data/` recorded that the epoch had ended, and the three did not know the keys of the newer hosts.

**Fix.** A manager also saves the chain in `epochs/`, and reads it at its start. A validator proposes nothing in an epoch that has ended.
The halt and the receipt's verification were fixed with the [forged certificates](certificates-before-growth.md). Rewriting the host's own `epochs.json` was rejected, because the systemd unit keeps that directory read-only.

**Test.** `ManagerTest.aManagerKnowsItsLastEpochAfterItsDataIsReplaced` fails without the fix. The finder's reproduction script exits 0 in both variants.

**Cost.** One more writable directory. To return every host to `data/` from before a membership change, operators must delete `epochs/` too.

**Open.** A snapshot of the whole machine includes `epochs/`. While such hosts are cut off, they have the inputs of a cluster that never grew, so no rule prevents the fork; `HistoryConflictTest.oldDisksOfFDomainsDoNotContinueAnEarlierEpoch` is an expected failure.
Newer hosts could end it if the transport accepted an epoch chain from unknown peers. That was not tried.
[The trust anchor](../trust-anchor.md) narrows this case, and has the proof for the rest.
