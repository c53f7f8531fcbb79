# Roofline

These are estimates from unit costs, except where a table says that it is measured.

## Unit costs

JMH figures are from `bin/cordon-benchmarks` on a quiet AMD EPYC virtual machine, three runs each.

| operation | cost | source |
|---|---|---|
| Verify a request (Ed25519, AWS-LC) | 47 to 62 µs | JMH; 61 µs in the profile of a saturated machine |
| Execute an approval among 200,000 prescriptions | 31 to 43 µs | JMH, batches of 2 and 64 |
| Sign four headers | 13 to 19 µs | JMH |
| Verify the first receipt of a batch; a later one | 215 to 247 µs; 0.7 µs | JMH |
| Accept 40 blocks as a validator; as a follower | 2.0 to 2.2 ms; 0.13 ms | JMH |
| Apply a commit of 1,400 votes and 42 headers | 0.8 to 0.9 ms; at first 1.4 to 1.5 ms | JMH; the former in two runs on a busy machine |
| Snapshot of the cluster state, once a second | 2.7 to 3.8 ms | JMH |
| Send or receive a message on a one-core test machine | about 100 µs | A bare prototype's round took 8 to 10 ms for 78 messages and 2 ms of signatures. CPU time outside the JVM on 120 machines suggests 115 to 185 µs. Their network is a tunnel that runs on the same core. |
| Sync on such a machine | about 0.6 ms of CPU | 240 a second took about 15% of a core |

## The reference deployment

This is the first estimate. The load is 20,000 requests/s in about 10,000 batches/s, with 20 ms rounds. A block has 3.5 KB: 35 votes (1.6 KB), 40
parents (1.3 KB), one checkpoint header and its own header. Standbys hold no replica, so the other 280 hosts have 7.5 each.

| in each round | validator | follower |
|---|---|---|
| Messages | 78 blocks, 4 with followers, 9 feed pages, 18 submissions: 10.9 ms | 2: 0.2 ms |
| Bytes, at a guessed 3 ns each for TLS and copies | 550 KB: 1.6 ms | 140 KB: 0.4 ms |
| Block intake | 2.1 ms | 0.1 ms |
| Commit and snapshot | 1.6 ms | 1.6 ms |
| One sync | 0.6 ms | 0.6 ms |
| Share of the core | 84% | 15% |
| The same at 100,000 requests/s, in 15,000 batches/s | 91% | 19% |

A validator's limit is messages, and 78 of its 109 are inherent in a DAG of 40 domains. Removing all of the state machine's
cost would save 8% of the core. A request waits about 3.5 rounds plus 25 ms, so the median target of 100 ms needs rounds near
20 ms, which leave no room for the compiler or for slower processors. From this table 25 to 30 ms seemed enough. That was
wrong: the 400 machines needed 60 ms. The unit costs are those of a quiet machine with warm caches, and a round waits for
slow validators.

The next table is measured, on 40 one-core validators at 20,000 requests/s in 6,000 batches/s, with 50 ms rounds
([validator-cost.md](validator-cost.md)). It scales the profiles of four hosts to the median process, so its rows are approximate.

| ms of CPU in each round | estimated above | measured |
|---|---|---|
| Outside the JVM: the network tunnel and the disk, for 95 messages and 450 KB | 13.1 with the next row | 12 |
| Sockets, TLS and parsing | | 3 |
| Block intake, of which 2.3 ms are signatures | 2.1 | 4 |
| Commit, feed and snapshot | 1.6 | 7.5 |
| Own block, and the log's threads | | 2 |
| Collector and compilers | | 2 |
| Sum | 16.8 | 30 |

So the message estimate was about right, and Java code that runs once a round costs two to eight times its JMH figure. The slowest
validators need about 40 ms, and rounds wait for them. A request takes about five rounds. Removing the whole state machine would leave 23 ms, so
a median of 100 ms is out of reach while one core of these machines exchanges blocks with 39 others.

| share of the core | 20,000 requests/s | 100,000 requests/s |
|---|---|---|
| Ordinary host: verify and execute 500 or 2,500 requests/s, at 90 µs | 5% | 23% |
| Its 1,150 or 2,150 messages/s | 12% | 22% |
| Its 240 or 375 syncs/s | 15% | 22% |
| Its header signatures | 1% | 1% |
| **Ordinary host** | 33% | 68% |
| **Member of the hottest object**: 690 or 3,450 more requests/s | 39% | 99% |
| That object's client messages, shared by its proposers | 14% | 69% |

So 100,000 requests/s is beyond the hottest object's hosts unless they have fewer other replicas, or syncs and client
messages coalesce under load, which they do to an unknown degree.

| memory | live | note |
|---|---|---|
| Standby | About 45 MB of blocks, 16 MB of feed backlog, and the cluster state | Blocks and the backlog are in reused arrays, so it promotes about 2 MB/s. |
| Ordinary host | 125 MB a replica: 875 MB or 1 GB for 7 or 8 | 1,290 MiB resident with 7 in `CollectorBenchmark`, after 48 s |

## One machine of 32 cores

Before [session tags](request-authentication.md), every member verified every request. With groups of 7, that was 427 µs, and the client's signature 20 µs more.

| µs of CPU a request | 7 domains | 40 domains, 40 objects |
|---|---|---|
| Budget for the target (70,000 and 28,000 requests/s) | 457 | 1,143 |
| Request signatures | 447 | 447 |
| Execution, 7 times | 165 | 165 with C2; about 420 with C1 |
| The rest of the client and the load generator | 75 | 135 |
| 32,000 blocks/s at 50 ms rounds, at 100 µs, divided by 28,000 | | 115 |
| Limit with nothing else | 46,000 requests/s | 37,000 with C2; 29,000 with C1 |
| Measured | 29,900 | 11,300 |

At 7 domains the target is out of reach while each replica verifies each signature: signatures alone allow 71,000. At 40
domains the roofline permits it, but the event loops cost about 700 µs a request, and 17 to 20% of the machine stayed idle.

With tags, a request needs one verification (60 µs), 7 or 8 executions (25 µs each) and 60 µs in the client, so the limit with
nothing else is about 100,000 requests/s. The measured costs are 353 µs at 7 domains and 595 µs at 40, with the client. On a fully
busy machine they would give 91,000 and 54,000 requests/s, against the measured 68,700 and 42,100.
