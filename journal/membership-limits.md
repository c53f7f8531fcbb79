# Limits on removed hosts and domains

## Problem

Removed entries counted toward 4,096 hosts and 128 domains. Each new host key adds an entry, so 400 hosts could rotate their keys nine times, and then needed a restore into a new cluster.

## Options

| option | outcome |
|---|---|
| Reuse the indexes of removed entries | No limit at all. But views, votes, evidence and session keys name hosts by index, so an old signature could be attributed to a new host. Retired keys would still need a list, or they could return. |
| Larger constants | Every vote tally has two sets of domains, so all clusters would pay for them in each commit |
| **Count only present entries, and let the tables grow** | Seven tables and the tallies' sets grow when an index needs it. The state's encoding is unchanged below 128 domain indexes. |

A bound remains, because a membership travels in one message: 2 MiB, or about 30,000 keys. `HighIndexTest` runs with 4,206 hosts and 146 domains; nothing has run near the bound.
Each removed domain still takes a byte in every block.

## A bug that it revealed

`HostSelector`'s arrays first started empty, and a restored state machine then read past their end. So promotions used the counts of an earlier commit, which no snapshot has.
On a full host with an evictable learner, a restarted validator could have decided otherwise than its peers, and halted. 0.3.0 has the same read. No divergence was reproduced.
From protocol version 4, the counts are recomputed before that read.
