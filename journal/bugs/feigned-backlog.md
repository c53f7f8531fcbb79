# One member's claim of a backlog made a client shed

**Found by** a model that tested [the fix of the overload](overload-regression.md) on real processes. No release has it.

**How it showed.** In one run on starved hosts, the first proposer claimed a backlog. In six of eight bursts of 600
requests, 536 then ended in the client as `OVERLOADED`, although no host had refused to queue one.

**Cause.** `RetryPolicy.planBypass` offered new requests to the other members only if they were idle. Busy members refused
those, and the client counted these refusals and the one claim as an overload.

**Fix.** The client sheds without a refusal to queue only if fewer than q members are without a backlog.

**Test.** `BacklogClaimTest`, which has 347 receipts for 500 requests without the fix. The real run was not repeated.

**Cost.** If only a minority has a backlog, shedding starts one round trip later.
