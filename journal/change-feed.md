# The change feed

This is a design. Nothing in it is built, and only the figures under [Load](#load) are measured.

## Problem

Finding one patient's prescriptions among a million took 26 s and a plaintext export. Billing cannot follow claims, and a restore loses every
write since its backup. All three need each object's *changes*: the executed requests that wrote state, in order, with their results.

**Invariant.** Whatever f domains do, a consumer outputs a prefix of each object's changes after its cursor, and knows up to which log time that prefix is complete.

Three facts constrain the design:

- Order hashes form a chain, but results do not. A certified state root says nothing about earlier results.
- No signed message says whether a request wrote anything. A repeated claim is `APPROVED` too, and a read changes the root through its deduplication entry.
- Thirteen hostile domains hold about 6 of an object's 20 copies, and at worst 13. A new learner has executed no earlier height.

## Load

The service ran the test kit's trace in memory at 3ae0a0a5's rules: 20,000 requests/s for 30 s, 10 million prescriptions, 9,000 pharmacies, seed 1.

| | |
|---|---|
| Requests that write | 63%, or 12,600 a second; 720 in the hottest of 300 objects |
| Request and result payload of a change | 31 bytes |
| Its written values, with 40 bytes of key hash and expiry for each | 163 bytes |
| Pairs of an object and a 45 ms round that have a change | 5,200 a second |
| Hashing a change and printing it as 263 bytes of JSON | 2 µs |

With its id and other fields, a change is estimated at 85 bytes, and a block's own fields at 55. That is **1.4 MB/s, or 120 GB a day**.
With 20 copies on 280 hosts, each stores 0.1 MB/s, or 8.6 GB a day.

## Options

Costs are computed from the above, with 40 µs for a signature, 110 µs for a message and 50 µs for an execution.

| option | consumer | hosts | fails because |
|---|---|---|---|
| A. A receipt's signatures for each height | 6,600 heights × 14 signatures: 3.7 cores, or 0.3 once copysets share them; 20 MB/s | Every holder collects and stores them, 14 times the data | It cannot tell changes from reads |
| B. The consumer executes the ordered batches | 1 core, the service's code and the whole state, 30 GB | Keep whole batches, with signatures and reads | A cursor is a copy of the database |
| C. f + 1 holders confirm each range | 0.2 cores | One digest for each height | With 7 hostile or replaced holders, a range can never be confirmed |
| D. A digest of the changes in the trie or the result header | 0.05 cores | One hash for each height | It changes the state or record format, and both verifiers. In the trie it also lags by up to 6 s. |
| E. That digest in checkpoint reports | 0.05 cores | 34 bytes in each of 2,000 reports a second | It lags by a checkpoint and a commit certificate, up to 6 s |
| **F. E for the history, and C for the last seconds** | 0.3 cores | Both | Chosen |

With F one correct holder suffices, however old the range is. Hostile holders can only raise the lag to that of E.
The trie, result headers, order entries and receipts do not change.

## Data

```proto
message Change {
  uint32 index = 1;          // in the batch
  Request request = 2;       // without session_id and object
  bytes result = 3;
  repeated Role roles = 4;   // the caller's, for a replay
}
message ChangeBlock {        // one height that has a change
  uint64 height = 1;
  int64 log_time_ms = 2;
  repeated Change changes = 3;
  bytes writes_digest = 4;   // each change's (key hash, value, expiry), by index and then key hash
  int64 horizon_ms = 5;      // BatchState.getHorizonMs()
  ServiceVersion service = 6;  // in a segment's first block, and when it differs from the previous block's
}
message ChangeLink {         // one segment: the heights after previous_height, up to height
  uint32 object = 1;
  uint64 previous_height = 2;
  bytes previous_digest = 3;   // empty in the first link
  uint64 height = 4;
  int64 log_time_ms = 5;
  bytes state_root = 6;
  bytes blocks_digest = 7;     // from empty: d = H(change_block, d ‖ encode(block))
  uint64 byte_count = 8;       // of the encoded blocks
  bool restored = 9;
}
```

A request is a change if its `ServiceCall` succeeded and its `writes` are not empty. So a duplicate, a rejection and a failure never are.
`BatchExecutor` returns the block in `ExecutedBatch`; an execution from a proof gives the same one. Expiry is not a change.

A segment ends at each entry with `checkpoint`, whether or not the log later merges that checkpoint. Its *change digest* is
`H(change_link, encode(link))`. For any other height, the *open link* is the one that a checkpoint there would have.

## Certification

1. `CheckpointReport` and `Checkpoint` get `change_digest`. Step reports have none. Reports appear in evidence, so both verifiers need the field in their schema, but no rule.
2. The f + 2 domains that certify a checkpoint, and those that settle it, must agree on the root **and** the digest. Where q members suffice today, f + 1 of them must.
   A wrong digest with the right root counts as silence, which more learners and endorsers already replace. It opens no dispute and is no evidence.
3. A copy or an endorser that starts from a certified checkpoint takes the digest from it. A snapshot stores its checkpoint's digest, and replay recomputes the rest.
4. An object's *anchor* is the height and digest of its newest certified checkpoint. `Standing` gets `anchors_digest`, over all of them, and a state query can ask for the list.
5. At the upgrade, the log sets each object's `first_change_height` to its head plus one. A segment that starts below it has no digest.
6. `restore_object` and `abandon_heights` can discard executed heights. The log then computes a link itself: `restored`, no blocks, and the anchor as its predecessor.
   Holders get it with the checkpoint. For an abandonment, it covers the heights up to that entry and has no root.

By induction, a certified digest was computed by a correct domain from a certified one. So it commits to every change up to its height.

## Storage on hosts

A `ChangeStore` for each host appends the blocks and links of all its objects to files of 64 MiB, with a checksum for each record. It does not use
`Storage`, which keeps every key in memory. A closed segment is written once, contiguously, off the event loop; the open one is in memory.
Each closed file ends with its links and their offsets, by object and height. The simulator gets the same interface.

- A copy syncs the store before it reports a complete copy of a checkpoint, and before it deletes that segment's batches. No request waits for it.
- Whole files are deleted after `change_retention_ms` (genesis, default 3 days), or beyond `change_history_bytes` (host, default a quarter of its file system).
  The files outlast a retired copy. A host that is short of disk deletes them first, and `status` shows each object's oldest retained time.
- A new learner copies the retained history from other holders with the consumer's algorithm, after all state transfers. A host does the same for a damaged record.
  Otherwise years of moves and lost disks would erode it.

## Reading

`ChangeQuery` is signed like `BackupQuery`, for one host and with a deadline, and needs the new role `changefeed`. `init` writes `changefeed.key`.
The role reads every change, but no state, so a consumer that starts from a backup is handed one. Services see no new role.
A connection's signature is checked once, and the role at each call. Replies have at most 1 MiB and the priority of background transfers.

| call | reply |
|---|---|
| `links(object, end_height)` | The links that end there, newest first |
| `blocks(list of (object, after_height, end_height))` | The blocks, also of open segments, and the link at `end_height`. A large block continues at a byte offset. |
| `confirm(list of (object, height))` | For each object: the digest of the link at that height, if the host has executed it; its executed height; and the log time up to which it has executed every ordered entry |

**History.** The consumer takes an anchor from a recent certified state.

1. It fetches links backwards to its cursor. Each is checked against the digest that its successor names, so no source can make it store unverified data.
   It keeps every 1,024th digest, and fetches the others again on the way forward. Links are under 1% of the bytes.
2. It fetches each segment, at most `byte_count` bytes, checks `blocks_digest`, and outputs the changes.
3. A wrong or late reply moves it to the next source: members, learners, former holders, and then all hosts, as for a backup.

**Tail.** Every 250 ms it sends one `confirm` to the holders in f + 3 domains of each object, and to all if that was too few. The height is the (f + 1)th highest executed
height of the previous poll. It outputs blocks up to a height once f + 1 active domains give the digest that it computes from them. One of those is correct.
Connections are pinned to host keys, so these replies need no signature. That is about 900 calls a second, and a lag under 1 s.
Without f + 1 equal replies, the object waits for its next anchor.

**Completeness.** An object's *watermark* is the later of two times: just before that of a certified state whose head the consumer has reached, and the (f + 1)th
highest time among the holders whose executed height it has reached. Without `--follow`, the consumer first fixes the heads as `ConnectedHosts` does for a
backup, and exits 0 only when it has reached them. So withheld changes cause a timeout that names the object, never a short output.

## Cursors

A cursor has the cluster id and, for each object, a height, the digest of the link at that height, and the watermark. It moves by whole heights.
On resuming, the consumer fetches the cursor's segment again and recomputes that digest. An open link's time and root are stored in the cursor for this.

| start | position |
|---|---|
| `--backup DIR` | Each object's checkpoint. Its root must equal the link's. An uncertified backup is refused. |
| Neither | The first link. If the object began with data, a warning says that `--backup` includes it; `index` refuses. |

| error | cause |
|---|---|
| Foreign cursor or backup | Another cluster id. A restored cluster has a new one. |
| History is unavailable | No host has a link or segment after the cursor, or the first link starts later. It names the object and the oldest time on offer. |
| History has diverged | A `restored` link follows the cursor, or its digest differs. The consumer needs a newer backup. |

`changefeed` flushes its output and then replaces the cursor file, at most once a second. A killed consumer therefore repeats lines, which
(`object`, `height`, `index`) identify. `--client`, `--since` and `--until` filter after verification. A line has the client's name as `client`, and `client_id`,
which an undo needs for `pharmacy`. Each block is decoded by its own service version's codec. Objects have no order between them.

## Index

`index` applies changes and writes the cursor in one transaction, every 250 ms or 10,000 changes. The cursor's update is conditional on its old value, so a second
indexer fails. `--backup` loads `RecordExporter`'s records, one object for each transaction, and also replaces an object whose history has diverged.

| change | effect |
|---|---|
| `register` | Delete the id's earlier prescription and claims; insert the row |
| `authorize` | Insert the claim |
| `reverse` | Mark the claim of `pharmacy`, or else of the client; insert it if it is absent |
| `rebill` | Both, but keep an earlier reversal's time, and an existing claim |
| `cancel`, `reinstate` | Set `cancelled` |

`fills_remaining` follows from the claims that become approved or reversed, not from a result, which can be a repeat. Claims of revision 0 have no id,
so the index keeps their key hashes in a third table. Rows are deleted when their expiry passes the horizon at the watermark.
`search` reports the lowest watermark as its freshness.

## Archive and replay

An archive has numbered files, each written under a temporary name, synced and renamed. A file has the digest of its predecessor, a certified state with its anchors and heads,
and every object's links and blocks since the previous file. It holds only anchored segments, so it verifies offline, and lacks the last 6 s or so.
After an operator change, it also has a `StateProof`, for the clients and keys. One file every 3 s is too many, so closed hours are merged under their last certificate.

`restore --archive` does this for each object:

1. Verify the files, and find the backup's height and root among the links. A damaged, missing or foreign file is refused by name.
2. With `--until`, require a certified state after that time whose head the archive reaches, or a link after it. Otherwise the archive is incomplete.
   Nothing offline reveals a missing last file, so without `--until` it prints the time that it reached.
3. Execute each change up to that time, with the block's service, time and horizon and the change's roles. Compare the result and `writes_digest`, and stop if either differs.
   A request's cost depends on the trie's shape, so the budget is doubled. Store the deduplication entry, so that idempotency keys survive.

The root differs from the cluster's, which also held the entries of reads; `writes_digest` is what shows that the service's data is equal. Archiving the writes themselves
would need no service code, but 2.5 times the bytes. Clients and retired keys come from the archive's newest `StateProof`, so no revocation is undone and no id is reused.
A `restored` link ends the replay with an error. A day's 1.1 billion changes take about 15 core-hours, in parallel by object, and the hottest object takes 50 minutes. So take a backup daily.

## Order of work

1. Blocks and digests in `cordon-execution`; reports, anchors and the upgrade in `cordon-cluster`.
2. `ChangeStore` and the three calls.
3. A deterministic `FeedReader` core in `cordon-client`, which the simulator runs against hostile sources: they alter, drop, swap and repeat blocks, confirm false digests,
   and claim false heights. The invariant is that its output is a prefix of the correct copies' changes.
4. A module `cordon-changefeed`, above `cordon-backup`, with cursors, the index and the archive.

## Risks

- Endorsers must execute a whole segment to report its digest. They already do for its root.
- Below f + 2 copies there is no tail, and the lag is 6 s. Below f + 1, hostile holders can also destroy the history, though not forge it.
- The 5% limit on request latency is unmeasured. The added work on the event loop is one encoding and two hashes for each height, estimated at 1 µs a change against 50 µs of execution.
- Hosts keep patient data for `change_retention_ms` after it would otherwise be gone, also in domains that no longer hold the object. The threat model must say so.
