# An overload on one shared core ends in timeouts instead of refusals (partly open)

**Found by** a model that ran the fault scenarios for 0.4.0. Another model narrowed it down.

**How it shows.** In `overload` and `overload-half-burst`, the median failure takes up to 5 s, where 0.5 s is allowed.

**Bisection.** These are single runs of `overload-half-burst` on a loaded machine, with one core for the managers and
one for the load. The receipts vary widely between runs; the time to a failure separates the builds.

| build | receipts in the burst | median to a receipt, ms | to a failure, ms | result |
|---|---|---|---|---|
| e6ce6a14 (0.3.0) | 23,036 | 2,291 | 159 | 6 failures after the burst |
| dfc5871a | 6,691 | 2,144 | 34 | Passed |
| 468d2924 | 9,601 | 1,550 | 58 | Passed |
| 249cc6ed | 7,621 | 3,453 | 5,053 | Failed |
| 8d4f69fa | 20,666 | 2,946 | 3,851 | Failed |
| The same without the admission rules of da4ccf87 and 66797a25 | 5,810 | 3,677 | 5,050 | Failed |
| 8d4f69fa; a saturated host detects surges and standing queues without receipts | 2,359 | 4,185 | 5,056 | Failed |
| The same, and a saturated host has no exemption for small batches | 2,492 | 3,039 | 5,039 | Failed |

So da4ccf87 and 66797a25 are not the cause: 249cc6ed precedes both. Nor is it only a lack of processor time, because
dfc5871a passed with fewer receipts than failing builds had. The last two rows are failed attempts at a fix.

**What the failing runs show.** Tens of thousands of requests time out although a member has refused them as
`OVERLOADED`. The client ends requests at once only when q members refuse. At 8d4f69fa that covered most requests only
from about 13 s into the burst, and at dfc5871a from 2 s.

**Cause.** A model traced every twentieth request, and each proposer's queue. The requests waited in the *connection*: one
host got 4,000 a second and read about 900. Its admission queue was empty and its credits were free, so it admitted
requests whose client had already timed out. Even the immediate refusal of a hedge took 1 to 4 s, the client remembers a
refusal for 2 s, and it ignored refusals of ended requests. So it never counted q refusing members. It also suspected
each slow host in turn, and sent all objects' requests to the one that remained. The larger windows of af16717a probably
moved the queue there; the two commits were not run apart.

**Fix.** A request carries the client's clock, and a busy host refuses requests that stand unread
(`ConnectionBacklog`). The client counts that host as refusing for all objects, also if the request has ended. See
[Unread requests](../../docs/overload.md#unread-requests).

The table has single simulated runs: seven hosts that are 20 times slower, five objects and 1,000 requests/s, from 5 to
15 s into the burst. Each row includes those above it.

| change | receipts | their median, ms | timeouts |
|---|---|---|---|
| None | 498 | 3,511 | 8,887 |
| Hosts refuse half of a connection's calls after 500 ms of backlog, and all that waited 2 s | 984 | 2,229 | 3,676 |
| A failover skips refusing members; removed later, without a loss | 988 | 1,766 | 2,874 |
| Such a refusal counts for all objects | 1,256 | 1,167 | 154 |
| 250 ms and 1 s; any refusal prolongs the shedding | 1,319 | 1,146 | 0 |
| Instead of that prolongation, new requests avoid such a host, and start the shedding | 1,225 | 1,115 | 25 |

The last rule came from a real run, in which all refusals arrived after their requests' timeouts. Another real run
refused requests at 50 a second, on a starved core. So a backlog must also hold 64 calls.

**Real processes.** The machine was shared, and its hypervisor took 14 to 27% of the processor time. Seven managers on one
core then needed 3 to 5 s for a request *before* the burst, so no build could pass. These are single runs of
`overload-half-burst`.

| build | refused as overloaded, of 100,018 | median to a failure, ms | receipts in the burst |
|---|---|---|---|
| 30376117, with tracing | 319 | 5,062 | 36 |
| 4918e59a | 96,226 | 61 | 997 |
| a46577a3, with **two** cores for the managers, so not the scenario | 76,548 | 30 | 19,757 |

**Still open.** The conditions on receipts failed in all of these runs, and `overload` has not run since the fix. In the
last run, the median to a receipt was 3,443 ms against a limit of 2,500, and two seconds had no receipt; no request failed
from 3 s after the burst. The simulator's test meets these conditions, so there is no expected failure. Left to try:

- A backlog's refusals do not mark the `AdmissionQueue` as overloaded, so it can keep the large window of a busy host.
  Use the overload's window for calls with `ADMISSION_DURING_OVERLOAD`.
- In the traces, saturated hosts began the burst with the window of an idle one, about 500 credits for each object,
  because their batches had been small.

Both scenarios later ran on twelve otherwise idle machines of eight cores, and failed 11 of 24 runs at 9c60f6a0. With the corrections below they failed 15 of 36. In those that were read, hosts admitted about 3,500 requests in the burst's first second, and a second without a receipt followed. Two more attempts each ran `overload-half-burst` twelve times, beside 11 failures of 24 without them. Ending the exemption for small batches once 64 calls wait failed 5 runs, and removing it failed 3. Neither difference is significant, and the exemption protects the main job's hot objects, so neither was kept.

**Test.** `OverloadTest.requestsThatArriveFasterThanHostsReadThemEndQuickly` has the scenario's conditions in the
simulator. Without the fix, its median to a failure is 5,011 ms. `ConnectionBacklogTest` covers pauses and clocks.
`SmallBatchAdmissionTest` covers da4ccf87.

**Cost.** Up to 12 bytes for a request, and a table lookup. Clients of 0.4.0 send no clock, so their backlog is not detected.

## The fix slowed the recovery from `starvation` (fixed)

At 061ed997, `overload-half-burst` passed its one run, and `overload` three of five. But `starvation` now often fails. Hosts go on refusing requests as `OVERLOADED` for up to 8 s after they have their cores back, where 3 s are allowed. These runs are on eight-core machines of different speeds.

| build | failed runs |
|---|---|
| 30376117, before the fix | 3 of 27 |
| 061ed997 | 9 of 16 |
| That, and hosts refuse no backlog | 1 of 12 |
| That, without the turns in the replay budget; without the reserve of tokens; with the earlier mispredicted calls | 3 of 9; 6 of 12; 8 of 12 |
| With the corrections up to c00852dd | 5 of 8 |
| Those, and the client remembers a backlog for at most 2 s | 4 of 9 |
| Those, and a backlog alone starts no shedding | 3 of 10 |

So the refusals of backlogs cause it, probably through the shedding that they start, which then renews itself. The last two rows are failed attempts. The fix was kept, because the old bug made requests time out for as long as an overload lasted.

A model then read the failed requests of each run, which the earlier attempts had not done. Most had ended in the client within milliseconds, while hosts answered the others in 0.5 s. The shedding outlasted the overload in three ways:

- A backlog was remembered for up to 5 s, and each request in that time prolonged the shedding by 2 s.
- A hot object's window grew by only 1.5 times in each round trip, from 64 requests, although its load was about 100 a second.
- A shedding client marked every request as `ADMISSION_DURING_OVERLOAD`. A host refused such a request after 150 ms, which prolonged the shedding, and so the mark.

These runs are on twelve machines of eight cores, all at once. Each row includes those above it, except the third.

| build | `starvation`, failed runs | `overload`, failed runs |
|---|---|---|
| 9c60f6a0 | 8 of 23 | 7 of 12 |
| A receipt for a later request ends a backlog, and its shedding ends 250 ms after it | 3 of 12 | |
| That, and a backlog's refusal is not remembered for its object; not kept | 3 of 12 | |
| 100 requests a second need no credit | 7 of 36, none of them ended in the client | 6 of 12 |
| The mark needs a request that ended in the client within the last second | 0 of 36 | 4 of 12 |

The last rule was not tried alone. `OverloadRecoveryTest` has a case for each of the four rules, and all four fail at 9c60f6a0. **Cost:** during an overload, hosts refuse up to 100 more requests a second from each client.
