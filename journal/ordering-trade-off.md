# Ordering in the log against agreement inside each group

The initial design orders every batch in one log, and argued for that by arithmetic. I built the alternative and measured both.

**The log stays, and the alternative is removed.** It is 6 to 8 times faster at low load and 1.5 times at the reference load, but
it has no higher peak, costs about a fifth more CPU time at that load, and breaks P1 and P4 with 3 of 40 domains compromised.

Commit `947a1be` has the alternative, and the next commit removes it. To run it, check that commit out and give
`cordon-testkit scenario` or `init-hosts` the option `--parameter group_pipeline_depth=1`.

## The alternative

It reuses intake, batching, session tags, execution, receipts, checkpoints, placement and transfer, and adds about 1,600 lines.

- **Normal case.** A *term* has one view and one primary, which is the member that clients prefer. Any member sends batches to all, and the
  primary proposes their entries, up to 32 at a time. A member syncs and sends a prepare vote; at q prepares it syncs and sends a commit vote;
  q commits order the entry. The log sees only checkpoints.
- **Term change.** Members complain after 250 ms or more, and stop voting at q complaints or when the view must change. Each reports its
  accepted and prepared entries in the log. The log takes a head that 2q - n members accepted and that extends what q prepared, which is the
  rule of PBFT with MACs. Candidates join only between terms. A removed member can still report.
- **Evidence.** An order contradiction is no evidence here, because it would exclude the correct members of a fork's losing branch.

It has no defence against a flood of votes or against members that withhold only headers, and no restore. An old disk counts as a Byzantine
member. Its tests are the hand-over rule, and 30 simulator seeds of crashes, pauses and partitions that are judged by receipts alone.

## Tuning

Single runs. *Depth* limits a proposer's unordered batches, and *interval* spaces them. With *relay*, votes are signed and go through the
primary: by count about 40 messages a batch instead of 110.

| 20 domains of 2 one-core machines, 30 objects | p50 / p99 at 1,000/s, ms | peak requests/s | failed at the peak |
|---|---|---|---|
| Log | 109 / 208 | 7,700 | 5% |
| **Depth 1** (chosen) | 138 / 336 | 9,600 | 0.01% |
| Depth 2, interval 10 ms | 142 / 382 | 8,300 | 0.6% |
| Relay, depth 2, interval 10 ms (other machines) | 152 / 494 | 10,500 | 2% |
| Relay, depth 2, interval 30 ms (other machines) | 147 / 402 | 9,100 | 13% |

Both runs at depth 4 were void, because hosts started late. In one, the log convicted them before they had a copy, so they could never
report, and 29 of 30 objects stopped. On one busy machine with 7 domains, depths 4, 2 and 1 gave a p50 of 11, 11 and 19 ms at 2,000/s.

Two guesses were wrong. I expected a few milliseconds on separate machines, but the replica hosts were 100% busy at 1,000/s. I then blamed
the all-to-all votes and wrote the relay; the hosts stayed 100% busy and latency did not fall. The cause is not located. The JVM had only
50 to 60% of those cores, and a request passes six network hops and two syncs in series.

## Speed

Each table has three runs of each design, alternating, with the same Zipf 0.99 trace and groups of 7. The peak is a closed loop above capacity,
in which a failed request does not count. A *stall* is the slowest request from 1 s before a fault to about 7 s after it, detection and
replacement included. No request failed in a stall. Availability is the share of requests that got a receipt before the partition healed.

### 80 separate machines

Forty domains of a validator and a replica host, each a one-core virtual machine ([details](machine-runs.md)); 30 objects of 16 MB with a spare
each; main at `6afc6ae`. At 2,000/s a replica host has the load that it has in the reference deployment. The dead hosts were stopped silently,
and each was the first choice of clients for two objects. Each side of the partition had half of the clients.

| | log | group-local |
|---|---|---|
| p50 at 200/s, ms | 163, 159, 168 | 24, 20, 19 |
| p99 at 200/s, ms | 328, 314, 234 | 79, 54, 51 |
| p50 at 2,000/s, ms | 195, 196, 189 | 138, 123, 127 |
| p99 at 2,000/s, ms | 371, 345, 393 | 304, 288, 327 |
| CPU time a request at 2,000/s, ms (replica hosts alone) | 11.4, 11.8, 11.7 (5.5, 5.6, 5.5) | 14.4, 14.2, 13.7 (8.4, 8.4, 8.3) |
| Messages from replica hosts a request, at 2,000/s | 5.4, 5.1, 5.3 | 31, 33, 33 |
| Peak requests/s | 27,600, 23,800, 26,300 | 22,700, 24,500, 24,500 |
| Failed at the peak | 4%, 10%, 8% | 8%, 5%, 5% |
| CPU time a request at the peak, µs | 1,120, 1,470, 1,320 | 1,250, 1,170, 1,180 |
| Stall after a host dies, ms | 995, 579, 681 | 822, 846, 824 |
| Stall after a domain dies, ms | 1,144, 1,051, 741 | 787, 1,073, 845 |
| Availability in a 20/20 partition of 8 s | 0, 0, 0 | 13%, 15%, 13% |
| Failed among the 6,035 requests after it | 0, 0, 0 | 1,044, 1,306, 1,408 |

- The stalls do not differ beyond the noise: the slowest request without a fault took 430 to 590 ms in both.
- The partition gains little. A group needs five members and its primary on the client's side, which is 15% by calculation. Clients
  would also stop after `view_window_ms` (10 s) without a certified state. The failures after the heal are not located.
- Five histories passed. **The third group-local one has two real-time violations,** each between adjacent heights and different load
  machines, in the same direction. A request cannot enter the hash chain before it exists, and no position was used twice, so I guess that the
  clocks differed by more than the 50 ms allowed, which 20 ms latencies expose. The history was not kept, so this is unconfirmed. That run
  also put one correct host in purgatory at the peak.

### One machine

Twenty domains of 2 hosts and 20 objects on 32 cores, main at `a94fac6`, depth 2 and interval 5 ms. The load process and unrelated builds used another 7 to 19 cores, so
the figures are noisy. Hosts were killed, and all clients were on one side of the partition. All histories passed.

| | log | group-local |
|---|---|---|
| p50 at 2,000/s, ms | 126, 164, 127 | 41, 56, 78 |
| p99 at 2,000/s, ms | 189, 257, 176 | 447, 409, 184 |
| CPU time a request at 2,000/s, ms | 5.9, 5.2, 5.7 | 7.5, 8.4, 8.0 |
| Peak requests/s | 29,800, 20,000, 21,800 | 26,700, 22,600, 16,300 |
| CPU time a request at the peak, µs | 670, 830, 810 | 640, 880, 970 |
| Stall after a host dies, ms | 353, 649, 794 | 837, 607, 709 |
| Stall after a domain dies, ms | 345, 598, 663 | 603, 636, 598 |
| Availability with 20 hosts on each side, 7 s | 0, 0, 0 | 4%, 4%, 4% (one object) |

`bin/benchmark-cluster` on an otherwise idle 8-core machine, with 7 domains, 16 objects, depth 2 and main at `61ed7a4`. Every run had failed
requests under overload (152 to 15,622), and none had a violation.

| | log | group-local |
|---|---|---|
| p50 at 200/s, ms | 74, 69, 75 | 11, 11, 14 |
| Peak requests/s | 13,600, 12,700, 11,000 | 13,400, 13,700, 11,300 |
| CPU time a request at the peak, µs | 454, 476, 556 | 475, 449, 553 |

## Attacks

One run each on 40 one-core machines, a domain each, with 300 objects of 7, 500 requests/s and main at `a94fac6`. The attack lasted 32 s with 3
domains and 52 s with 13. An object is *unrecoverable* if it then had fewer than q members and served nothing in the last 10 s.

The initial design predicts that 3 domains have a 65% chance to fork or block some object, and that 13 can fork or block 41% (123 objects) and
capture 2.7% (8). In this placement 65.7% of all triples share a group, 1.06 on average. I took the worst triple, which shares 7, and 13
random domains, which have three or more members in 126 groups and capture 7. For the log it predicts no fork and no lost quorum.

| behavior | domains | exposed groups | log: forked / unrecoverable | group-local: forked / unrecoverable |
|---|---|---|---|---|
| `silent` | 3 | 7 | 0 / 0 | Void; simulator: 0 / **6 of 6** |
| `silent` | 13 | 126 | 0 / 0 | 0 / **126** |
| `fork` | 3 | 7 | 0 / 0 | 0 / **7** |
| `fork` | 13 | 126 | 0 / 0 | 0 / **57** |
| `fork-agreement` | 3 | 7 | Does not apply | **3** (checker: 2) / 0 |
| `fork-agreement` | 13 | 126 | Does not apply | **54** (checker: 23) / 0 |

- Both machine runs of `silent` with 3 domains against the alternative are void: one of the three was slow, and was replaced before the attack began.
  Nothing stopped. In one simulator run of the same shape, exactly the 6 groups of the worst triple served nothing from 45 to 54 s; their silent members were still in the view.
- `fork` signs wrong results, so both designs exclude its domains. The log then rebuilds every group, the 7 captured ones too. The alternative
  cannot close a term of which three members are excluded.
- `fork-agreement` attacks the agreement itself. Three colluders make one of them the primary, commit for 3 s with two correct members, and
  report with the other two that nothing was committed. **Every receipt of both branches has at least two correct signers, and nobody is excluded.**
  Two colluders cannot do it (`GroupOrderingTest`).
- The first count is of objects where a member found that the log contradicted its stored order. The checker sees a fork only through the
  clients' receipts, and most objects had about one request a second. A weak attack explains the distance to 126, I guess: it tried once for each object.
  The unchanged checker reported, among others, `register of 'RX-1000-61710' (height 25, index 0) has the position of authorize of 'RX-P1-2325'`.
- The log's price under attack was failed requests: 7 and 0 with 3 domains, and 9% under either behavior with 13. The alternative failed 53% under
  `silent` and 25% under `fork` with 13, and would have gone on failing.
- Hosts with 52 replicas and a validator on one cold core were near saturation. In six of the alternative's runs and one of the log's, one to
  four correct hosts entered purgatory, so some groups differed from the initial placement.

## What it showed about the default

| finding | outcome |
|---|---|
| At first the alternative used 500 µs a request against 827, with 7 domains (single runs, busy machine, a closed loop that limited the log). It never verifies signatures at execution; the log did so unless all votes were in one commit. | Waiting briefly for all votes (`bcd5ab9`) and one batch and sync a round (`021bb5c`) were already planned; see [request-authentication.md](request-authentication.md). With them, and other work, the gap is gone: 476 against 475 µs. |
| At 2,000/s the log still makes 8.0 verifications a request against 5.4, because only busy hosts wait for all votes. | Not changed. That is about 0.2 of 11.7 ms, and the wait costs about 20 ms of latency. |
| The low-load gap is rounds of the log. | I tried `round_interval_ms=5` instead of 20 on the 8-core machine: a p50 of 76 and 67 ms against 74 and 69. Not adopted. That it gained nothing is not explained. |
| At 2,000/s the alternative's replica hosts send six times the messages, and sync 6,000 times a second against 1,700. | The log's rounds already batch both. Nothing to take over. |

## Why there is no switch

A user would be right to choose it only if latency at low load matters more than the promises, or if groups have 3f + 1 members, which is all 40
domains. It also needs hooks in about 30 files, and the simulator's invariants and most adversaries assume a reference order in the log,
so it cannot be tested to the standard of the rest.
