# Ranking load from hosts that may lie

## Problem

No metric named an object or a client, so an operator could not tell who caused a load. With 13 of 40 domains hostile, any sum of hosts' own counters is whatever the attacker chooses.

## Options

The probabilities are computed, for 13 random hostile domains of 40 and 20 copies.

| option | outcome |
|---|---|
| Prometheus labels for objects and clients | Up to 3.6 million series for 400 hosts and 9,000 clients, and one liar controls each sum |
| Count at the proposer | Cheapest, but only one host sees each request, so nothing can be compared |
| Certified heights | Cannot be falsified, but count batches. Those follow the log's rounds, not the load, and name no client. |
| Count at every copy; the median | 10 or more copies are hostile for 2% of the objects. Those 6 of 300 would fill most of a list of 10. |
| **Count at every copy; the value that f + 1 reports reach** | No rate can be raised, and no client invented. Seven hostile copies can lower a rate, which applies to half of the objects. |

A raised rate could get a correct pharmacy limited or revoked, and a lowered one only hides load, so the last option won. Its first test assumed that 13 copies which name
only an invented client change nothing. They lower the real client's rate, and no rule on 20 reports can resist 13 in both directions.

## Decisions

- **The request path stores one array of client ids for each batch.** Hashing and sorting happen only when somebody asks, and once a second at most.
- **The window is in log time.** Copies then report equal counts, and one that replays old batches adds none.
- **A host names its 64 busiest clients over all its objects.** At the reference load an object has only about 670 requests in a window, too few to rank 9,000 clients.
- **`top` uses the monitoring port.** Every pharmacy reaches the client port, and must not read its competitors' volumes.
- **The status page collects over the peer connections.** Hosts need not reach each other's monitoring ports, which have no protection against floods.

Grafana itself was not available. `MonitoringIT` runs every query of the dashboard in Prometheus, but nothing has rendered its panels.
