# Gateway access and speed

**Access.** A warning for a non-loopback address left a pharmacy's key open to the network. The gateway now refuses such an
address without both a token and TLS; a token alone would travel in clear text. Client certificates were left out, because
pharmacy software can set a header more easily.

**Speed.** The expected bottleneck was the JDK's HTTP server. It was not: warm, the gateway reached 90 to 93% of the Java
client. In a profile of 345 samples on an overloaded machine, the largest gateway methods were writing the
response (24), building the record (18) and encoding JSON (15), so nothing was changed.

The command is in docs/gateway.md. The run predates session tags and adaptive rounds, and the cluster was in its first epoch.
All processes shared one 32-core machine with other, lower-priority work, and the gateway ran under Flight Recorder. Each
row is one pair of 4 s runs, in order; the first has cold JVMs. No request failed.

| callers | client requests/s | gateway requests/s | client p50, p99 (ms) | gateway p50, p99 (ms) |
|---|---|---|---|---|
| 1,024 | 8,449 | 8,185 | 86, 680 | 98, 592 |
| 1,024 | 12,909 | 11,583 | 79, 122 | 82, 151 |
| 1,024 | 11,497 | 10,643 | 83, 155 | 88, 166 |
| 1 | 17 | 16 | 60.3, 84 | 60.6, 79 |
| 1 | 17 | 17 | 60.3, 67 | 60.4, 63 |

**Open.** A self-contained record repeats the membership once per epoch change, by calculation about 35 KB each at 400
hosts. Records that refer to `epochs.json` would be constant in size, but would not verify from the genesis file alone.
