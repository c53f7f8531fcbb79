# Archives, encryption and large objects

A restore lost every write since its backup, backups were plaintext, and each command held a whole object in the heap. The rejected options below were estimated, not built.

## The archive's layout

| option | verdict |
|---|---|
| Each segment has its own receipts | 300 receipts of 1 to 5 KB every 3 s are about 25 GB a day. A missing last segment is invisible. |
| One appended file for each object | 300 syncs for each commit, and an OpenPGP message cannot be extended |
| **Immutable segments, and one manifest that is replaced** | The newest receipt proves a whole chain. The manifest is the commit point, counts the segments, and lets a writer without the secret key resume. |

A chain is proven from its end, so one damaged segment would make all earlier ones unprovable. Every 100th manifest is kept for that case.
The chain also detects an alteration only at the next block, which can be in another file. The zlib checksum names the right file after accidental damage.

A restore that took its clients from the backup would undo later revocations, and give a later client's id, and so its claims, to the next one enrolled.
So the manifest has the newest `StateProof`, and the `changefeed` role may fetch that. It lists hosts and clients, but no request data.

Fuzzing found that `verify` ignored the position in a segment's header, by which a restore skips segments. It accepted an altered archive that a restore refused, and now checks that position.

## Encryption

| library | verdict |
|---|---|
| Tink | Its key and file formats need Cordon or a program of one's own to read |
| **Bouncy Castle's OpenPGP** | Operators have GnuPG and keys already, and can decrypt without Cordon |

Messages use AES-256 with the version 1 integrity packet, because GnuPG does not read version 2. That is checked only at a file's end. It suffices: states and blocks are verified
by their hashes, and an import publishes nothing before it has read its whole file.

## Large objects

`backup` and `verify` need only the chunks in order. An export looks up each claim, and an import or a replay writes at random, so they need a trie.
Reading it from the state file would decode a chunk of 512 KiB for each lookup. `ScratchStore` instead uses the managers' page store, on files that are unlinked at once, and only
beyond a memory limit. So small objects are as fast as before, and a killed command leaves no plaintext file.

Two other tables grew with the object. The export's set of visited key hashes is now one bit for each entry, by its rank in the trie. The import's latest time of each key is a second trie.
