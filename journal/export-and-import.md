# Exporting and importing records

An audit such as "all prescriptions of a patient" needs a scan, and a backup's state files were readable only by Cordon.

**The wrong guess** was that an export only has to decode values. The trie stores the hashes of keys, and the prescription id was only
in the key. Storing keys in the trie would change every root, proof and released backup. Revision 1, not yet released, now puts the id in the prescription's
value: 14 bytes for a 13-byte id. Claim ids were already in the history's linked list. The ids of release 0.1.0 cannot be recovered.

| format considered | problem |
|---|---|
| Requests, which the import already replays | A revoked pharmacy's claims would depend on its present roles. Released records have no ids, and their claims no time or quantity. |
| Key hashes and bytes | Exact for every service, but unreadable, and bound to the number of objects |
| Records from the codec | Readable, but a fault in a codec would silently lose data |

The export combines the last two. It converts each record back, and uses it only if that gives the stored entries byte for byte. Every other entry is
written as bytes. A prescription and its claims are one line, so that a filter cannot separate a reversal from it. That raised the limit of a line
from 64 KiB to 64 MiB. The clients are in the file because a claim's key hash includes its client's id: with other ids, a released reversal would
be lost, and its claim approved again. The last line has the line count, because a file cut at a line end is valid JSON Lines.

**Memory.** The import held all objects, and the last time of every routing key. Release 0.1.0, with a heap of 512 MiB, ran out of memory after
3.2 million of 15 million lines. The import now partitions the lines by object on disk, and finishes with 256 MiB. The cost is a second parse of each line.
The first pass has 22% of the samples in a profile. For 1.5 million lines, single runs on an overloaded machine took 45 s before (57 s of CPU time, 512 MiB) and
57 s after (61 s, 256 MiB).

The rest of that profile is flat: 30% in the service, 10% in parsing times and 10% in trie updates. Importing objects in parallel was not tried; it
would multiply the memory. [The manual](../docs/backup.md#time-and-memory) has the times.

**Speed.** Parsing each line into a tree and converting that to a map was 45% of an import's samples, and the reverse 32% of an export's. Both now use maps directly.
Lines are also converted in parallel, in batches of at most 1,024 lines or about 1 MiB, and applied in order. With 1 million prescriptions and three processors, in three
alternating runs on an otherwise idle machine:

| seconds | 8c0c9d1 | 50dcf10 |
|---|---|---|
| `export` | 12.5, 14.1, 13.6 | 8.8, 8.5, 9.6 |
| Its import | 19.6, 20.9, 20.1 | 15.9, 14.9, 15.1 |

CPU time fell by a tenth for the import and not at all for the export, so most of the gain is parallelism. On a saturated machine the import gained nothing.
