# A result that no endorser reproduced stopped its object for good

**Found** by a model that tested endorsements on real processes. A group of 1 in 4 domains executed one nondeterministic request, and gave no receipt from then on.
One `service recover` and two more with `--trust-members` did not restart it.

**Cause.** `ReceiptHeights` kept each height for which q members have one result. Endorsers compute other results for it, so no later checkpoint is certified.

**Fix.** The command also asks the endorsers for their present results. If so many domains contradict the members that fewer than f + 2 remain, `--trust-members` discards the height.
An execution without a result contradicts them too, because a nondeterministic request can read state that the proof lacks.

Without the option, the command names the height and keeps it. Two members and f hostile endorsers can have signed a receipt whatever the others computed. For a group of 1, ruling one out
would take durable records and fences at every host.

**Tests.** `ServiceFaultTest.aRecoveryDiscardsAResultThatNoEndorserReproduces` was an expected failure that wanted the height discarded by default, on the members' word alone. It now requires that the default keeps it
and the option discards it. `ReceiptHeightsTest` has the thresholds. The finder's reproduction script exits 0, after its first recovery with the option.

`trustedFormerMembersEndAFailureThatAnEarlierAbandonmentKept` has a second case, which drops joins and so recovers an empty view again.

**Cost.** The command also queries the endorsers. With `--trust-members`, it can discard such a height although it has a receipt.
