# Gateway access and speed

**Access.** A warning for a non-loopback address left a pharmacy's key open to the network. The gateway now refuses such an
address without both a token and TLS; a token alone would travel in clear text. Client certificates came later, because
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

## Many keys

Each key needed its own JVM. A directory of `NAME.key` with `NAME.token` or `NAME.crt` needs no new file format, and `init` already
writes it. Certificates are pinned: trusting an issuer and mapping its subject names would let the issuer act as any pharmacy.
9,000 callers need 16,384 connections, whose incomplete requests could have held 2 GiB, so those share a budget of 8 MiB.

The goal was 80% of the Java client's rate with 9,000 keys, in under 1 GiB. Memory meets it. The rate met it only in the least loaded
session, and not with 9,000 concurrent callers. Each cell has the last pairs of one session, as client/gateway in thousands of
requests a second, on 32 shared cores. The load average differs too much between rows to attribute a gain to a change.

| variant | load | 2,048 callers | 9,000 callers | peak MiB |
|---|---|---|---|---|
| 807efb9: one event loop, a virtual thread a request, G1 with 512 MiB | 79-87 | 5.6/4.4, 8.6/6.2, 13.8/7.1 | 14.6/5.7 | 963 |
| Eight loops, asynchronous handlers | 71 | 7.9/10.4, 12.5/11.5, 14.5/12.3 | 19.9/7.8 | 909 |
| 98d2df3: also native heap trimming and compact headers; profiled | 44-59 | 13.0/13.9, 19.7/19.8, 20.7/18.1 | 46.6/20.6, 35.6/17.3 | 796 |
| Parallel collector with 640 MiB | 41-111 | 7.9/5.4, 9.5/6.3, 8.1/7.0 | 10.5/5.1, 10.1/5.6, 10.4/8.6 | 838 |
| 1ad5fc5: the same | 82-88 | 8.0/6.5, 11.5/8.3, 10.9/8.4 | 15.0/17.2, 44.3/19.8, 27.3/8.7 | 840 |

- The first two rows include connection setup. In the fourth, hosts shed load with 9,000 callers, and both paths had failed requests.
- The single loop took 54 µs a request and the virtual threads 114 µs. The eight loops together take 104 µs in the second row.
- Collector threads took 27 µs a request with G1, and 14 to 19 µs with the parallel collector and the larger heap.
- With 9,000 callers the gateway sustains 20,000 to 25,000 a second, but some requests take 2 s or more, against a p99 of 0.5 s for the
  client. The next section has the cause. The profile is flat: the largest method, writing the record's base64 text, has 8%.

## 9,000 concurrent callers

The gateway seemed to reach 32 to 49% of the client's rate, with a tail of 2 s. The suspects were its heap, the client's limit of pending
requests (200,000, so never reached) and the benchmark's HTTP client. None causes the tail.

**The tail is the client library's retry delay.** The access log has it, so it arises after the request is read. After one run stopped sending, the
gateway completed 4 requests in each of two seconds, idle and without a collection, and then 1,442 with a median age of 4.8 s. That matches `HedgePolicy`: without new
requests the retry budget gains 5 a second, and a retry without budget waits six median latencies, at least 2 s. Hosts refuse 1,300 to 8,700
requests in each run of series B. The Java client has the same tail (p99 up to 2.6 s), and so has a gateway with 4 GiB. The delay protects an overloaded cluster, so it stays.

The benchmark divided by the time until the last response, so one late retry lowered either path's rate by up to a third. It now also prints the rate within the window.

Two costs were the gateway's own:

- Collections paused it for 20% of a profiled run. Formatting the response was 41% of all allocation. Writing JSON and base64 directly to bytes
  lowers allocation from 41 to 36 KB a request, and pauses from 10.4 to 8.6 µs a request.
- The listener shared a loop with 1,100 busy connections, and up to 903 connections waited in the listen queue. With its own loop the most was 19.

Each series alternates its variants on one cluster, in 8 s runs. Rates are thousands of requests a second within the window.

| series, load average | variant | rates | sum, of the client's | pauses, µs a request | peak MiB |
|---|---|---|---|---|---|
| A, 65-87 | Java client | 7.3, 13.8, 42.3, 19.8 | | | |
| | Before both changes | 9.5, 13.4, 26.2, 14.7 | 77% | 10.4 | 834 |
| | dd803a6 | 10.1, 14.8, 27.5, 13.4 | 79% | 8.6 | 886 |
| | Also `-Xmn448m`, 8 collector threads | 9.2, 23.3, 15.4, 23.2 | 86% | 6.7 | 837 |
| B, 56-70 | Java client | 18.9, 24.5, 22.9, 25.4 | | | |
| | dd803a6 | 19.3, 16.2, 20.5, 22.1 | 85% | 7.4 | 837 |
| | Also `-Xmx4g` | 15.3, 19.4, 20.5, 27.2 | 90% | 1.3 | 2,317 |

Requests failed in the first run of each variant of A (329 to 8,670) and in the client's second (75). The changes' effect on the rate is within the noise.
The larger young generation was not adopted: it leaves 192 MiB for old objects, and live data with TLS is unmeasured (90 MiB without).
No gateway run exceeded 27,600 a second, and the client has reached 46,600, so the gateway may miss 80% on an idle machine.

## On an idle machine

It did miss. Each cell has three new clusters with 9,000 callers on 32 shared processors; two commits in one series alternated on one machine.

| series | commit | of the client's rate | CPU, µs a request | pauses, µs a request |
|---|---|---|---|---|
| C, 8 s runs | 8c0c9d1 | 91%, 75%, 76% | 193, 156, 168 | 3.0, 2.5, 2.6 |
| | 12240b5: pooled response buffers, the JDK's base64, no tree for the access log | 73%, 72%, 80% | 168, 153, 156 | 2.2, 1.9, 1.8 |
| D, 6 s runs | 8c0c9d1 | 81%, 66%, 72% | 210, 194, 161 | 3.2, 2.9, 2.4 |
| | 50dcf10: also no `epoll_ctl` or shared lock for a request, less retained data, 16 loops, cheaper callers | 73%, 69%, 76% | 193, 177, 205 | 2.3, 2.0, 2.6 |
| E, 5 s runs, alternating order, longer warm-up | b5a24d2: 8 loops again | 86%, 90%, 80% | 179, 157, 163 | 2.0, 1.6, 1.7 |
| | The same, with the cluster on its own 20 processors | 83%, 93%, 93% | 153, 144, 134 | 1.4, 1.4, 1.3 |

**The wrong guess was that the gateway has one bottleneck.** Each change removed a cost that a profile showed: encoding had 19% of the Java samples, `epoll_ctl` with its
bookkeeping 9% of the CPU time, and the loops waited for one monitor. Pauses fell by about a quarter, but no change moved the ratio beyond the noise.
In single runs on a busy machine, a heap of 4 GiB was no faster, and ZGC and generational Shenandoah were slower, with 353 and 308 µs a request against 212.

Series E differs mostly in the method, and 8c0c9d1 was not measured that way. In C and D the gateway always ran second, its first measured run was still being compiled, and
the cluster often slows from 60,000 to under 40,000 requests/s late in a series, for either path. That cause is not located. The gateway and its HTTP callers also take
processor time from a cluster on the same processors, which separate machines would not.

## Before endorsements

These runs of `cordon-testkit gateway-benchmark`, with 5 domains and 8 objects, predate 0.3.0. Each row is a new cluster on an otherwise idle virtual machine with 32 AMD EPYC processors, and has the means of the four pairs with 9,000 callers.
The order is reversed in every second pair. For separate processors, `taskset` gave 20 to the cluster, and 12 to the gateway and the callers together.

| processors | client, requests/s | gateway, requests/s | ratio | ratio until the last response | gateway's peak resident MiB |
|---|---|---|---|---|---|
| Separate | 56,400 | 46,800 | 83% | 83% | 856 |
| Separate | 60,800 | 56,500 | 93% | 92% | 837 |
| Separate | 61,300 | 56,700 | 93% | 92% | 832 |
| Shared | 41,100 | 35,400 | 86% | 81% | 962 |
| Shared | 57,400 | 51,700 | 90% | 92% | 869 |
| Shared | 62,400 | 50,200 | 80% | 80% | 989 |

No request failed. Single pairs range from 70% to 145%, because this cluster sometimes slows to about 40,000 requests/s with either path.
With 2,048 callers, after the first pair, the ratio is 91% or more and the gateway adds at most 6.3 ms to the median.

The gateway uses 134 to 179 µs of CPU a request, warm-up included. Collections of its 640 MiB heap pause it for 5 to 6% of the time, averaged over all eight runs.
With 9,000 TLS connections it used at most 859 MiB. Responses to `get` have 1.7 to 2.7 KB.

## Receipts without the membership

A record repeated the membership for each epoch, 34 KB at 400 hosts. Version 2 omits them and needs no new field, because its
certificate already names the membership by digest. The verifier cuts the shared chain there, so a later exclusion does not invalidate an older receipt.

The existing `epochs.json` had a full membership for each epoch: by calculation over 100 MB after 1,000 changes, too much for the gateway's
heap. With only the changed hosts and domains it has 3.2 MB, mostly certificates.

[receipt-size.md](receipt-size.md) has the rest of the bound, and the names of clients.

## Four cores and 9,000 keys

The target was 10,000 requests/s. `bin/benchmark-gateway` alternated 9db95b8d with a later commit, whose gateway has the same request path. Cells are thousands of requests a second, in the order of the runs.

| cluster, callers | 9db95b8d | ff38cb73, or 63fc6417 with 40 domains |
|---|---|---|
| 7 domains and 300 objects, 4,096 | 7.2, 15.7, 15.7 | 9.1, 16.1, 15.5 |
| The same, 9,000 | 11.6, 16.0, 17.4 | 12.5, 15.7, 20.7 |
| 40 domains and 16 objects, 9,000 | 4.5, 6.9, 6.6 | 6.1, 6.0, 3.8 |

In the first pair with 7 domains, the machine lost 244 and 124 processor seconds to its host's other tenants. With 40 domains every run failed 28 to 2,987 of the gateway's requests, and the Java client
was slower than the gateway. The 377 to 784 µs a request there would not allow 10,000 a second, but they come from about 30,000 requests to an overloaded cluster, so they include retries and compilation.

A profile at 2,100 requests/s with 4 domains was flat again: 34% in the HTTP loops, 28% in the client's loop, and no method above 5%. The scan of 18,000 credential files took 5% of a core. Nothing on the request path was changed.
A first start created 9,000 tokens with one sync after another, in 18 s. With eight threads it took 7 s.
