# Transfers without a vacancy use idle time

## Problem

After a site's loss, learners downloaded "urgently": 20 MB/s on saturated hosts, at about 25 ms a MB. Other downloads fell to 0.6 MB/s, at which 1.5 GB outlasts every pin.

## Options

| option | result |
|---|---|
| The scheduling delay as the only signal | It rises only once requests wait. It now only scales the idle time down. |
| The JDK's `getCpuLoad` | Not tried. The rate needs the processors of the affinity mask, with stolen time as use, so `IdleTime` reads `/proc/stat`. |
| **A rate proportional to the idle time** | Chosen. It needs no controller: at 25 ms a MB, 21 MB/s for each idle core settles at a third of the idle time. |
| A pin for any duration | Not built. Hostile learners could retain all history. 1.5 GB takes 572 s at the floor, and its pin lasts 692 s. A slower download fetches the differences. |

Ten minutes of history take about 50 s of a core to replay, so that is paced too. That rule has no test of its own.

## Slow links

A timeout requested a chunk again although it only waited for the link, a download below 1 MB/s restarted after 120 s, and it saved its progress only every 12 MB.
Now a source that has timed out gets no request until it answers a later pin, the window follows the throughput, and a slow download saves every period.

With processes at 2 Mbit/s, 10.0 MB took 54 s and 13.1 MB on the link, without a restart (4164e34c, one run). `BackgroundTransferTest` covers 0.5 to 6 Mbit/s.

## Cost

One run at 4164e34c: six managers and a gateway on three shared cores, 150 MB at 8.6 MB/s, and about 55 requests/s.

| ms a MB, less the thread's use before the transfer | event loop | compilers | disk thread | workers |
|---|---|---|---|---|
| Receiver, in its first transfer | 10.5 | 9.6 | 3.5 | Below the noise |
| Sources | Below the noise | Below the noise | 1.8 | 5.5 |

The median and the p99 were 129 and 192 ms before, 99 and 231 ms during, and 88 and 123 ms afterwards. The JVMs were still compiling, so this run cannot show a small effect.
The receiver's event loop is the largest cost. It was not profiled or reduced.

## Changed tests

- `aDownloadThatASaturatedHostPacesKeepsItsCheckpointDespiteSilentSources` assumed the old floor. It has a larger state, and bounds the rate from both sides.
- The filter of `CopyReplacementTest` counted the new replies to pins as chunks, and now delivers them.
