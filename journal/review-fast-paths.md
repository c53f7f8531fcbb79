# Model review of the fast paths and the flood limits

A model that wrote none of this code read the production changes from commit 7925bde to bd08d10 against the
[promises](../docs/promises.md). It assumed 13 colluding domains of 40, and correct hosts that crash, pause and lose disks.

It found no way to a wrong result, a lost write, a divergence or the exclusion of a correct domain. It found three ways to
remove a correct member without control of the network. Two of them steer placement, and so bring a capture closer.

## Findings that were fixed

Each test is in `FloodedMemberTest`, failed before its fix and passes after it. They drive the cluster state with scripted
blocks; none of the attacks was run end to end.

| | finding | test | fix |
|---|---|---|---|
| 1 | **A flood displaced a correct member.** The inline bursts that 13 domains are allowed demand over 300 headers of one domain, which take 25 to 30 blocks of 8 KiB. Deadlines allowed for full blocks, but the rule for blocking members did not. | `aMemberWhoseBlocksAreFull…` | While its domain's blocks are full of owed headers, a member blocks after 48 rounds, or 4 s if that is less. An empty block for a skipped round no longer ends that state. |
| 2 | **Other members' blocking displaced a correct one.** Blocking time belongs to the group. Three hostile members used up nearly all of it, and then one header of 9 rounds, where 6 are usual, cost a correct member its seat. | `theBlockingOfOthers…` | Substitutes still start after 7 rounds, but a displacement needs the member's own header to be 10 rounds old |
| 3 | **Two claims put a correct voter in purgatory.** A batch of 4 KiB took one extension from one of 63 KiB, but only 16.5 KiB deferred the deadline. With 125 ms rounds the next extension came too late. | `aVoterWhoseExtension…` | The deferral starts at 1 KiB |

Fix 1 is a trade-off. With no limit on the wait, hostile members that fill their own blocks with owed headers could answer at
their deadlines for ever. The first version allowed 48 rounds of any length, which at 125 ms is more than a client waits
(`fullBlocksDeferADisplacement…`). With the limit of 4 s, such members can still answer that late. Its effect was
[measured later](adversary.md#blocking-members-with-full-blocks), and it now defers only the displacement. A first version of its test passed without the fix: its headers had no Merkle paths, and so left the queue sooner.

## Suspicions that were refuted

| suspicion | why it fails |
|---|---|
| A minority gets a forged request executed | An authenticated entry needs all n votes or more than f, so one from a correct member if there is any. Removing a member removes its votes. Inline batches are never authenticated (`OrderingTest`). |
| Tags make replicas diverge | Tags decide only votes. Execution follows the entry's flag, which the order hash covers, and a host skips signatures otherwise only if it verified them itself under the entry's configuration. |
| A member or relay forges a tag | The session id commits to each host's index and key, and a key goes only to that host, over TLS that is pinned to its key (`SessionAuthenticatorTest`). A host with a new key has a new index, so a cleaned domain shares no key with the attacker. |
| A revoked or replaced key still acts | A grant names the public key, and execution always checks that the client is active. A member votes only for an expiry within two lifetimes of its log time, so a vote from before a change cannot authenticate an entry after it. |
| Home-made cryptography | There is no key agreement. A `SecureRandom` secret yields the keys by the library's HMAC-SHA256, and tags are compared in constant time. The commitment is the project's Merkle tree over SHA-256. |
| A vote or header precedes its batch's sync | The schedule only delays the sync. Votes and headers still test `BatchStore.isDurable` (`VotingTest.memberVotesOnlyAfterTheBatchIsDurable`). |
| A start header frames its signer | It is never the disputed header, and peers ignore it as a result. It is signed only after the log has bound the id to one copy, whose origin is fixed. A proof cannot span an abandonment. |
| A relay changes a compact block's parents | The signed content has their digest, also for followers (`CompactBlocksTest.relayCannotReplaceTheParentIds`). A follower accepts a proposal only with its ancestors in the DAG. |
| The payload limit splits the validators | It depends on the block and its parents, except just above the garbage round. A validator that accepts a block there has made its commits without that block, so the others can make them too, and then accept it. This is an argument, with no test. |
| Packed votes or waiting tallies differ between standbys | No result depends on a hash order, and waits are in the snapshot. `LogDriver` compares every commit with a restored copy. |
| A budget starves a laggard for ever | The transport delays and never drops, and every budget refills with time. In a stalled log no domain counts as current. A transfer's quota renews with its replica id. |
| Duplicate replies exhaust a fetching member's budget | Messages were delayed, but the member never stalled for more than 160 ms in 8 simulated runs (`WithheldBatchesTest` keeps two). |
| Early spares or a hostile member's lateness gain seats | A candidate displaces only a late, a draining or a worse-ranked member, and better-ranked domains return. Deferrals are bounded for each item. |
| The admission window stays shut | It binds only for 3 s after the host was short of processor time, and every admitted call leaves it with its one reply. |

## Limits that remain

These are from reading, and were not run. The [threat model](../docs/threat-model.md) now states the first three.

- A group with no correct member can have forged requests executed, and that leaves no evidence.
- Where three members of seven are hostile, a correct member that is late for 750 ms and 10 rounds can be displaced. So a pause of
  2 s keeps its seats only if nobody else blocks the group.
- Hostile members with full blocks can delay receipts for 48 rounds or 4 s without losing their seats.
- A flood that is also aimed at a domain's other hosts might delay one host's header for longer than that.
- While hostile members withhold votes, a correct proposer's 32 unordered batches of 64 KiB exceed the control budget of its links until
  they are ordered.
- A captured group can order digests with equal hash codes, which makes lookups in `DigestIndex` linear.

## Not reviewed

The commands, gateway, testkit, simulator and adversary; JVM options and the collection trigger; the client's hedging, apart from
its outcomes; `BlockFetcher`, `TransferPacer`, `MemoryPolicy`, the transport's `Acceptor`, and election timing. The storage, trie
and arena changes were read as differences only, and no crash test was added for the smaller snapshot segments.
