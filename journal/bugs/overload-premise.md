# The `overload` scenario's burst was too small for a fast core

**Found by** a model that ran it. At 6ea63b70, 46% of the burst was certified in one run, and the condition allows a third.

**Cause.** The test was wrong. That condition checks the test's premise, a threefold overload, and fails if the cluster is too *fast*. The rate dates from when the core
certified 300 to 1,100 requests/s. On today's machine 460eb209 certified 32%, and 0.2.0 failed in the same way with 40%.

**Fix.** The burst is 8,000 requests/s, not 4,000. No condition changed. Four runs certified 14 to 18% and passed, with medians of 2,231, 2,275, 2,455 and 2,254 ms to a receipt.
The limit is 2,500 ms, so that condition stays marginal. Two more runs failed: they were started together by mistake, which put 14 managers on the one core.

**Cost.** A slower core has more requests to refuse.
