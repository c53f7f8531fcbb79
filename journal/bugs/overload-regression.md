# An overload on one shared core ends in timeouts instead of refusals (open)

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

**Left to try.** Four commits follow 468d2924 up to 249cc6ed: a2a31e99, af16717a, c61035ff and 249cc6ed itself. The
suspects, by reading, are a2a31e99, which changed how clients spread and hedge requests, and af16717a, which added
`CreditWindow.provenCredits`. Run each, and repeat the runs above on an idle machine.

**Test.** The regression has none in `bin/check`. `SmallBatchAdmissionTest` now covers da4ccf87: both sides of its
threshold, and a large batch after small ones. Its first test fails without that rule. A hostile proposer's
one-request batches, which can lower the average, are not tested.
