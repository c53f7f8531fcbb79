# Service resumed slowly after a partition

**Found by** a model that ran the `partition` scenario: 3.4 s after the heal at c74a6d9a, against a limit of 3 s.

**Method.** The scenario needs 32 cores. A copy on 8 had 22 domains of 3 hosts, 30 groups of 7 and 30 requests/s: about as many pairs of validators a core, but 2.2 times as many managers,
and rounds of 121 ms. Other work used the other cores. Temporary log lines timed dials, rounds, proposals, endorsements and the client's attempts. The processors were
mostly busy after the heal, so the number of handshakes decided when the log resumed. No validator changed, and no host refused a request.

| cause | fix | test |
|---|---|---|
| Each validator probed all standbys of each silent domain. Of 1,400 handshakes, the 121 that the log needs ended last, after up to 1.7 s, because validators had the most. | After more than f + 1 domains have been silent for 4 s, it probes one standby a second | `LongPartitionTest` |
| Endorsers took the stalled log for a group that certifies nothing, and dialed every member to offer batches. New in 0.3.0, and it grows with f. | Their timers restart while the feed is stale | `PartitionRecoveryTest` |
| A connection that only one end had written to stayed open at the other. About 100 such ends lost their first messages after the heal, such as proofs, until a timeout. | A link sends those messages again | `ReconnectionTest` |
| Every pair of validators made two handshakes | An accepted connection cancels a dial without a TCP connection; 86 to 89 duplicates remain of about 120 | `ReconnectionTest` |

Every run, in seconds after the heal:

| build | partition | log resumed | first second's requests ended |
|---|---|---|---|
| 0.2.0 | 20 | 2.1 | 4.4 |
| 460eb209 | 20; 36 | 1.9; 2.1 | 4.2; 4.0 |
| First fix | 36 | 1.1 | 2.6 |
| First two | 36; 60 | 1.2; 0.9 | 3.2; 2.6 |
| All four | 60; 36; 36 | 0.9; 1.1; 1.3 | 3.3; 2.7; 3.2 |
| 8b419812 | 60 | 0.9 | 2.6 |

Only the first fix has a gain above this noise, and the copy still misses 3 s in three of these seven runs. What remains is 0.7 to 0.9 s for connections, two to four rounds for a commit, 0.2 to 0.3 s for its
certificate and the client's query, and 1.4 to 1.8 s for five seconds of waiting requests, most of which are hedged.

At 4e09295b, the full `partition` scenario passed its one run, with 2.6 s.

**Not built.** A shorter interval between TCP attempts would double the sockets to dead hosts, and that phase is mostly limited by the processors. Earlier keepalives would close all idle connections in a
partition, and so add handshakes.

**Cost.** Two validators that were both elected during a long partition find each other later, and a validator that stays cut off after one is replaced up to 1.5 s later. Offers wait three checkpoint intervals after each stall.
A peer that crashes can get a message twice, on channels that are open to other domains; the simulator's network does not duplicate messages.
