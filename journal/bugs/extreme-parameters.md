# Accepted parameters made `status` and `/readyz` wrong

**Found by** a model, testing real processes. With idle rounds of 1 s, `status` failed on a healthy cluster. With the largest suspicion timeout, every replica was `uncertified`.

**Cause.** The limits on the age of a certified state, of a host's last commit and of a domain's last block were constants that suit idle rounds of 100 ms. `Replica` added two `int` timeouts before widening them.

**Fix.** All three limits grow with `idle_round_interval_ms`, and are unchanged at its default. The sum is a `long`. Scaling only the first limit was not enough: the finder's
reproduction script still failed 5 of 10 calls, with last commits up to 4.1 s old.

**Cost.** With long idle rounds, a real stall is reported later: after eight of them.

**Tests.** `StateRecencyTest` and both cases of `ParameterLimitsTest` failed without their fixes.
