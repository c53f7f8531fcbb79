# Strangers and restricted domains

## Problem

Under `mixed` from 13 domains at d5710d06, on 400 one-core machines, the median host had these figures. Rates are per second.

| | follower: before | seconds 0 to 6 | 34 to 90 | replica host: before | 0 to 6 | 34 to 90 |
|---|---|---|---|---|---|---|
| Connected links | 86 | 289 | 353 | 46 | 284 | 297 |
| Messages read | 86 | 286 | 158 | 162 | 435 | 187 |
| TCP segments received, the tunnel's included | 486 | 2,600 | 1,970 | 1,280 | 4,200 | 2,820 |
| Charged to handshakes, percent of the core | 0 | 6.4 | 0 | 0 | 8.1 | 0.1 |
| Charged to unsolicited messages, probes and the excess | 0 | 10.3 | 4.6 | 0 | 8.9 | 5.8 |

The scheduler kept its promise, and that did not help. **A message that is never read still costs its packets,** because the kernel
accepts it until the receive window is full, and the flood spread small messages over about 234 connections.

## Options

All were compared on paper. The chosen ones were measured only together.

| option | verdict |
|---|---|
| A smaller burst of CPU time for handshakes | The first steps of all waiting handshakes run before any second step, and the time says nothing about a connection's later cost. |
| Refuse a stranger beyond the quota | The dialer returns after 400 ms. |
| **Leave it unread, for 9 s** | One dial in 9 s, and no TLS engine |
| A quota for dials to strangers | The status page, the search for a change block and the readiness check after a start all ask the whole cluster. It applies only to restricted domains. |
| One stranger's connection in 4 s | A restarted domain's ten hosts would need 32 s, and `ChangeStatusPoller` ignores a holder after 10 s. |
| A small receive buffer for throttled connections | A window that is advertised cannot shrink, so packets would be dropped and repeated. |
| **Close a restricted domain's backlogged connections** | Added after the table above. The control connections of needed hosts stay. |
| One verifier of evidence in each domain | Thirteen liars' offers would exceed the accusers' allowances there. It is one of two, so further liars need no new connections. |

## What counts as an offence

- **Not an excess in `probes` or `groups`.** Hostile requesters decide how many demands a correct witness sends, and clients how many batches a
  correct proposer does.
- **Not a handshake.** Only its address is known.
- **Not a backlog during a restriction.** A few viewers of status pages exceed a quarter of the allowance, so a wrong restriction would double for ever.
- **Not a poll for epochs.** A first version counted every `CATCH_UP` message of a non-standby, but each host sends those to standbys. With that version,
  240 seeds of the simulator had no correct host that restricted a correct domain.
- **A backlog of unsolicited messages, for 12 s.** Offers of evidence last a few seconds. A source of change blocks counts as a group peer.
- **A message of the log from a host that is no standby.** This is what catches the test adversary. An attacker that
  sends only plausible messages keeps its allowance and opens one connection a second for those 12 s and its bursts, and again after each restriction.

Probes from hosts that neither witness a local shard nor hold a witnessed one are now unsolicited. The flood's false demands had the
allowance of `probes`, and each was answered with up to 64 headers and 256 KiB of batches.

## On 400 machines

One trial of `mixed` each, with 10 million prescriptions. The second build has the quota and the restrictions, but also changes to proposers, witnesses and
substitution, so **only the rows about connections and handshakes belong to this work.** Figures are medians of the replica hosts.

| | d5710d06 | with the quota |
|---|---|---|
| Connected links: seconds 0 to 6; 16 to 34 | 284; 298 | 193; 89 |
| Charged to `handshakes` and `repair` in seconds 0 to 6, percent of the core | 8.1; 0.9 | 3.8; 3.4 |
| Charged to unsolicited messages, probes and the excess in seconds 16 to 34 | 5.4 | 1.3 |
| Received TCP segments a second, above those before the attack, in seconds 16 to 34 | 2,500 | 640 |
| Machine busy in seconds 0 to 5; 5 to 10; 10 to 15, percent | 80; 72; 63 | 76; 61; 53 |
| Failed requests | 0.49% | 0.049% |

So the first seconds gained little. That trial led to four further changes:

- After 6 s, the median replica host had restricted 6 domains, and the median validator one. A throttled domain's messages are read slowly, and twelve were needed. Four suffice now.
- A restricted domain still spent its saved bursts. They are discarded.
- The addresses of excluded domains counted as clients', and their refused handshakes took 1.2% of a validator's core. They have a restricted domain's quota.
- A host [missed the audit](bugs/one-accept-an-iteration.md) again.

## Many clients behind one address

An address had 0.09 / D of a core for handshakes and a burst of 512 connections, so queued handshakes expired before their turn.
Clients' handshakes now have their own class without an allowance, as their calls do. At most 128 of one address are in progress, and the
rest wait unread. A state query counted as 16 KiB, which admitted 256 a second, and each new client sends one to most domains.

With 700 clients of one address in one process on two cores, and seven managers that saturated two others, one run each:

| failed requests of 700 | seconds 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| d5710d06 | 668 | 640 | 640 |
| 37986c36, before the cheaper state query | 614 | 0 | 3 |

With all four cores shared, the clients' 700 threads starved the managers, and neither build recovered. Nor did 1,000 clients on two cores at 58f94004, even
with an address each. **So the whole path is unconfirmed at that size.** `ConnectionStormTest` connects 1,224 clients of one address to one transport at their first dial.

## Open

- An answer to a demand leaves after its task, so its bytes are not charged. A hostile witness can fetch 256 KiB with each demand, unless its domain is restricted
  to a few demands a second. A limit at the member could make it late for a correct witness.
- A compromised host can connect as an anonymous client, and is then limited only by its turns.
- A hostile needed peer can reconnect within the allowance of `repair`, and flood its control connection.
