# A host on a slow link never catches up (open)

**Found by** a model, with extended seed 17460 at 061ed997: 40 domains, and host 46 receives 750,000 bytes/s for the whole run. It was not ready 71 s after the end of all faults. It was not reproduced on real processes.

**Cause.** A page of `LogServer` has up to 1 MiB, which takes 1.4 s on that link. `CatchUp.checkTimeout` allows 300 ms while any other server has fewer failures, which is nearly always so among many domains. The host therefore requested a page every 325 ms, about four times what its link carries, and ignored each page because its session had ended. By calculation, links below about 28 Mbit/s are affected. The seed has no operator change, and 0.4.0 has the same timeout rule.

**Test.** `SlowLinkCatchUpTest.aHostCatchesUpOverALinkOfSixMegabits` is an expected failure. It passes with a `MIN_TIMEOUT_MS` of 5 s, which confirms the cause. That is no fix, because each silent server would then cost 5 s.

**Left to try.** Double the minimum timeout once more than f domains have timed out in a row, because one of them is correct. Or let the requester ask for smaller pages after a timeout. Neither was attempted, for lack of time.
