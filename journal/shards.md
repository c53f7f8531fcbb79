# Shards

## Problem

At c2dc3db7 (0.5.0) every fault created work for each of 300 objects, on hosts without slack. These are single trials on
400 one-core hosts in 40 domains, with groups of 7, 10 million prescriptions and 20,000 requests/s. Percentages are of
the requests sent from the fault on.

| | 20 copies (default) | 28 copies | 28 copies, no optional repair and no proofs | the same with 20 objects |
|---|---|---|---|---|
| Ten domains killed | 11%, still 9% after 40 s (four sites) | 17% and rising (four sites); 18% (one site) | 2.9%, over in 20 s | 0.7%, over in 15 s |
| `silent` from 13 domains | 41% | 7.0% | | 1.9% |
| `mixed` from 13 domains | 67% | 60% | | 11% |
| Rounds a second before, and under `mixed` | 20; 3.3 | 18; 3.4 | | 32; 11 |
| Median latency without faults, ms | 320 to 380; 580 over four sites | 400 to 530; 620 over four sites | 460 | 250 to 320 |
| Ramp: failures start at | 46,000/s | 34,000/s | | 24,000/s |
| Ramp: receipts a second beyond that | About 51,000 | 35,000, then 16,000 | | About 34,000 |
| Ramp: correct hosts in purgatory | 0 | 41 | | 1 |

More copies looked like the cure, and made the loss of a site worse. Fewer units helped with every fault, and halved
the capacity. The state machine took 5 ms a commit with 300 objects and 1.5 ms with 20. After the loss of ten domains
the median replica host went from 33 to 168 connections, and from 44% to 76% busy.

The main job, with a lost domain and a liar, failed none of 1,100,435 requests, at a median of 380 ms. After the exclusion
the log fell from 23 to 13 rounds a second, and the median rose to 677 ms.

## The state of a shard

| option | for | against |
|---|---|---|
| One trie whose key hashes start with the object's index | No change to the trie or the page store | An object has no root of its own, so backups, exports and write digests become per shard. Grouping stored objects truncates every key hash. |
| One trie and page store for each object | No change to the format | A file, a sync and a version for each object, which is the cost that shards remove |
| **A directory above the objects' unchanged tries, in one page store** | State files, change chains, cursors and indexes stay per object, and no split affects them | The trie needs a second kind of node. A batch writes a change head for each object that it names. |

The first two were rejected on paper. A cluster without listed shards has no directory, so an upgrade converts nothing.

## The split

The first plan was a checkpoint that reports two roots. It needs a second root in reports, disputes and evidence, and
a liar about only the child's root would need a new kind of proof.

**The child starts from the parent's root instead, and every entry drops the objects that it does not list.** Reports,
disputes and evidence are unchanged, and the drop is part of an ordinary height.

| question | options | choice |
|---|---|---|
| Does the parent continue before the checkpoint is certified? | If it does, a later checkpoint can settle while that one never gets q reports, as after a view change. The moved objects then have no copy. | It pauses. Until the certificate nothing has changed, so a timeout simply resumes it. |
| Which checkpoint? | A settled one needs every member's report, so one hostile member could prevent all splits by reporting just late. | A certified one with f + 2 copies, which the log then settles. A correct domain has reported its root. |
| Does the child start with members? | It would save no round trip, because its learners must join before any batch has f + 2 voters. Its members would have signed no starting root, so a lie before their first report could not be proven. | It starts with candidates, which join as after a restore. |
| Who keeps the state until then? | Making the child durable before the split needs copies that belong to no shard. | The parent settles nothing, which keeps that checkpoint listed and every retired copy stored. |
| How many shards? | Quotas for one shard an object would let hostile domains send the largest blocks to every cluster. | Four times the initial number, and at least 64 |

## Questions for 400 machines

One machine hid every failure above, because its hosts share cores and have no round trips.

1. Do shards, repair by need and bounded proofs remove the failures after the loss of a site?
2. Which of 10, 20 and 40 shards, and of 20, 24 and 28 copies, is best without faults, at the peak and under attack?
3. Why does the log slow down after an exclusion?
