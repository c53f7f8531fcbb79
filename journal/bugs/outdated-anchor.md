# A client with an old `epochs.json` accepted a fork of its last epoch

**Found by** a model that reviewed [the trust anchor](../trust-anchor.md#a-quorum-ends-an-epoch). Q - 1 domains end an epoch, but within an epoch f + 1 certify a state and f + 2 a receipt.
After 40 domains have grown to 46, f is 15. So 15 hostile domains could serve invented views and receipts to a client that knew only the earlier epoch. A new client needed no partition for that, only a hostile first standby.

**Cause.** The client took a recent certificate as proof that its epoch was still current.

## Options

| option | outcome |
|---|---|
| Anchors expire | [Rejected earlier](../trust-anchor.md#expiring-anchors): it needs trusted clocks and operators |
| Q - 1 attestations in every certified state | On paper. Each state would take 26 verifications in place of 14, and every recovery would wait for the 26th attester. |
| A state query to every domain at the start | On paper. While views change, each reply has them all, which fills a slow link. |
| **Q - 1 domains each report that they know no later epoch** | Chosen (`EpochConfirmation`) |

**Fix.** A client sends no request until as many domains as end its last epoch have each reported, over their own TLS connection, no later epoch and a log time of the last 10 minutes. One of them is correct unless the attacker could also fork the chain.
A correct domain that has stopped following the log does not count. An empty audit asks for the report, and the periodic state queries renew it.
The first version also refreshed the state while a request waited for reports; `ClientCoreTest` counted the extra query.

**Cost.** One small call to each domain when an event loop starts, and so one more round trip, with its handshake, before the first request. `OutdatedAnchorTest` counts 12 calls for 13 domains, and none in the next 10 minutes.
It tolerates f silent domains and one more. A new client that reaches fewer than Q - 1 domains is refused, where one standby and a group used to suffice. The handshakes were not timed on 40 domains.

**Test.** `OutdatedAnchorTest`.

## What remains, and why

- **An attacker with Q - 1 domains of the anchor's last epoch,** as after growth to twice the size. With one silent domain, a correct cluster of that epoch must serve, and the client's messages are the same: [claim 2](../trust-anchor.md#what-remains).
- **Growth within the last 10 minutes,** for a running client that the attacker cuts off from all correct domains.
- **Clusters from 0.4.0 or earlier, with an anchor from before their upgrade.** There f + 1 domains end an epoch, so they can certify a membership of only themselves, which then confirms itself. Reports from the anchor's own epoch would refuse every client whose hosts have been replaced since. The check is skipped.
- **Offline verifiers.** A verifier has no messages. Its inputs are the same bytes if the cluster never grew and the record is genuine.

## Commands, and upgraded clusters

A reviewer, a model, rejected the arguments for these two cases. Both fixes are built.

**`status`, `audit` and `backup`** send the empty audit to every standby, and apply `EpochConfirmation` to the answers (`EpochQuery`). If one reports a later epoch,
they fetch the state from 2f + 1 domains and ask again. Without a confirmation `status` lists a problem, and the others need `--allow-stale`.
Asking one standby of each domain first would save handshakes, and needs a second round for each that is down. `ClusterQueriesTest` has both outcomes. No real fork was run against the commands.

**Under a genesis file before version 5,** protocol 6 sets `quorum_ends_epoch` in every new membership, and starts an epoch for it just after the activation.
Waiting for the next change would have left the epoch that growth ends unprotected. A party that knows such a membership needs Q - 1 attestations for its end, in both verifiers.
The first version started that epoch in the activating commit. `votesThatAnOldBuildCanHaveCastDoNotCount` then failed, because a new epoch clears the bound on old builds' rounds; it now waits for those rounds.
The tests are `VersionActivationTest.aQuorumEndsEveryEpochAfterTheActivation` and the vectors `upgraded-epoch-ends`. The cost is one epoch, which verifiers of later receipts need in `epochs.json`; `StoredReceiptTest` now supplies it.
`bin/upgrade-trial` passed once from each of 0.2.0, 0.3.0 and 0.4.0, at 880324d4.

## Forged records of an ended epoch

The attacker has collected one epoch's keys of more domains than any later f, one domain after another. Only keys that can no longer sign for that epoch would stop it. Per-epoch keys, each certified by its predecessor and then erased, were worked through on paper:

1. A host must rejoin with an empty or old disk, from the key file that it was installed with, and then sign in the current epoch.
2. So that file yields a valid key for each later epoch, and it is on every disk and backup that the attacker takes with the domain.
3. It yields epoch e's key too, because the host cannot know e without messages, and the attacker can replay the true chain only up to e.

So erasure needs a key store that refuses to go back, such as a hardware counter, which no requirement provides. No fix exists in software while hosts return with old disks.
