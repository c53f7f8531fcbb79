# Placement of shards, and repair by need

**Problem.** With 0.5.0 on 400 hosts, the loss of one site in four failed 11% of the requests, and 9% still failed after 40 s.
The repair saturated the hosts: the median one went from 33 to 168 connections, and from 44% to 76% busy. The busiest hosts
without a fault were the proposers, at 85%.

All numbers below are from the state machine with a model of transfers (`ShardPlacementTest`, `RepairByNeedTest`), not from
real hosts.

## Initial placement

Clients prefer the member that is first in a hash order, which placement cannot change.

| option | result |
|---|---|
| The same members for a copyset's shards, as in 0.5.0 | Three quarters of the hosts with 28 copies are never members or proposers |
| Prefer the view's first member | Not built: returning members are appended, so the role would drift to domains that never fail |
| **Select the proposer first, then members that follow it in the hash order** | For 12 combinations of 10 to 40 shards, 20 to 28 copies and 1 or 4 sites, with 5 seeds each: no host proposes twice, the fullest host has the least possible shards, and every prefix of every ranking is even over the sites |

A learner used to leave room for one member. Room for a whole shard would have blocked every repair at 10 shards with three
times the even capacity, so listed shards leave none, and a member evicts a learner.

## Repair

| case, with 20 shards and background transfers of 150 s | result |
|---|---|
| 28 copies, one domain lost | No transfer for 3 minutes; then 14, and still 10 copysets; all copies within 500 s |
| 28 copies, one site lost | No transfer |
| The site returns with empty disks | 140 transfers, at most 6 of a shard at once, to the hosts of genesis, within 800 s |
| 20 copies, one site lost | Urgent; never more than 20 domains for a shard; all copies within 320 s |

- Scaling the copy count by the remaining domains for every loss would leave 27 of 28 copies after two lost domains. So it
  applies only from an eighth of the domains.
- Progress reports can be false. They postpone expiry for 15 minutes, which gains a hostile domain no more than a false claim
  to be complete. They keep a shard's transfer slot for only 2 minutes.
- Wrong guess: the urgent flag for every shard below its copy count. With a `copy_count` of 8 it made 46 spares urgent where the
  budget allows 8, so a count that waives f + 2 copies has urgent vacancies only.
- Wrong guess: returning member ranks could stay in the background. Urgent learners then took a host's capacity before them.

## What was removed

Members' complaints about proofs no longer raise a shard to 2f + 2 copies. An overload or a lost site causes the same
complaints, and the rule then filled 28 of 30 remaining domains. Hostile members could also cause them. The price: below
2f + 2 copies, learners that sign nothing keep a shard on proofs. 
The rule was later restored below 2f + 2 copies, where it needs a majority of the members. A further condition, that f + 2 holders
report in time, changed nothing: lagging learners get such a shard further copies anyway.

The rule for an overdue transfer stays below f + 2 copies, because nothing settles there and the transfer may be feigned.
