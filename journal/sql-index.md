# The SQL index

## Problem

Finding one patient's prescriptions among a million took 26 s and a plaintext export. The state is a trie of key hashes, so the cluster cannot search it.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Secondary entries in the service | A patient's prescriptions are in different objects, and there is no transaction across objects |
| Execute the service on the SQL rows | No second copy of any rule, but each change must read its prescription and all its claims first |
| Copy `fills_remaining` from each result | Wrong: a rebill to an approved claim returns that claim's old counts, although it releases a fill |
| **Combine a page's changes by prescription, and write without reading** | A few batched statements for each transaction. `fills_remaining` changes by the claims that were inserted or released. |

The price is that `PrescriptionUpdate` knows what each operation writes. `IndexTest` compares it with the service's state after thousands of random requests, and the index refuses a jar or a later revision.

- The cursor is in the transaction, so SQLite needs no sync at each commit. A counter in the same row stops a second writer.
- Expiry is not a change. Subtracting the last known retention from the watermark would delete live rows after the retention is raised in an idle cluster.
  So rows are deleted only at a horizon from a block or a certified state, once every object has reached its time.
- A backup is loaded before the SQL indexes exist. Its records are in hash order, so each object's transaction would otherwise rewrite most of every B-tree.
- An id may contain U+0000, which PostgreSQL's text refuses. One such request would have stopped the index for good. `bytea` columns would make all SQL awkward, so it is escaped.

## Rate

[The manual](../docs/search.md#speed) has the current figures. With random ids a change rewrites about four pages, and that is the limit. SQLite's settings, with 10 million prescriptions, three iterations of 5 s each:

| setting | changes/s |
|---|---|
| As built, in two runs | 4,800 to 5,800; 7,000 to 7,400 |
| `mmap_size` for the whole file | 7,000 to 7,700 |
| A checkpoint every 1 GB | 4,100 to 10,600 |
| Both | 6,000 to 14,400 |
| `synchronous=off`, with which a power loss can corrupt the file | 11,800 to 12,700 |

The guess that reads were the cost was wrong. Rare checkpoints mostly turn the writes into stalls, so no setting was adopted.

A second attempt timed each phase, in µs a change: statements 38 to 74, the commit 20, the checkpoint 45. All of it ran on a busy machine.

| step | changes/s | kept |
|---|---|---|
| Pages of 1 KiB | 8,000, unchanged | No |
| No recount of a prescription's claims, which read up to 100,000 rows | SQLite from 5,300 to 7,300 with Zipf popularity; unchanged without | Yes |
| That, with `fillfactor` 90 and asynchronous commits | PostgreSQL from 9,500 to 17,400; uniform, from 8,900 to 12,900 | Yes; not measured separately |
| Transactions of 128,000 changes, not 4,000 | SQLite from 7,300 to 13,700; PostgreSQL unchanged | As a group commit, which also reads the feed during a transaction |
| A checkpoint every 200,000 pages | From 8,800 to 10,200 | No |
| **Checkpoints on a second thread** | From 8,300 to 17,100, in transactions of 8,000 | Yes. Larger transactions then gain nothing. |
| That, with `mmap_size` | 16,900 | No |

The first and the last three rows are from a script with the same statements. The benchmark's uniform ids had hidden the recount.
