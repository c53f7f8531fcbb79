# Connections that a relay stopped forwarding were never replaced

**Found by** a model that published each host's port through a TCP relay. The relay's kernel went on acknowledging, so `AcknowledgementMonitor` and TCP's keep-alives saw a healthy peer.

| option | verdict |
|---|---|
| A heartbeat on every connection | Idle links would cost up to 800 timers and packets an interval on each of 400 hosts |
| A ping that the peer answers | A saturated host does not read it, so overload would close connections |
| The receiver sends a keep-alive from a timer if it has sent nothing else | Chosen |

**Fix.** `KeepAliveMonitor`. An end whose input waits for the scheduler sends keep-alives and expects none. The sender counts 7 checks at intervals of 3 s, and no elapsed time, so its own pause closes nothing. Keep-alives do not count as the progress of a download, and their rate is limited.

A first version sent the keep-alive at the first check. That doubled the worst case, and `ReconnectionTest` showed that it probes links before they count as idle. It now waits for the second check.

**Tests.** `KeepAliveMonitorTest`, and two cases of `ReconnectionTest` with a relay.

**Cost.** At most one frame of 5 bytes in 6 s on a connection with unanswered input, and none on others. With 400 hosts that bounds a host to 133 frames a second, by calculation. A peer that is paused for over 12 s can lose its connections, as in a partition.

**Measured** with five managers on two cores at 5 requests/s. After all relays stalled, requests that started in the next 12 s failed, and later ones succeeded. Pauses of one manager for 2 s and 10 s closed no connection.
