# Clocks of load machines drift

**Symptom.** Trials on 400 machines reported reversals of real-time order (P1), one in 900,000 requests and later dozens.

**Cause.** The checker allows 10 ms between the load machines' clocks, and nothing verified that. After an hour without NTP
they were 145 ms apart: on two machines, every quantile of a receipt's time minus its log time differed by that much.
The first reversal was one of 11 ms between those two.

Six trials were affected. Their histories were shifted by each machine's median delay for the receipts of the same batch,
up to 184 ms, and checked again with 10 ms. None then had a violation of P1.

**Fix.** Each load machine measures its offset from the coordinator before and after the load, and converts its history
(`clock_offset.py`). The allowance stays at 10 ms. A larger one would have hidden stale reads of that age.

**The conversion's own error** was neither recorded nor bounded, and offsets were measured on the wall clock, while a history's
clock is monotonic. A model found both in a review. Both ends now measure with the monotonic clock, so a step changes nothing.
A machine also measures every 10 s during the load. Its bound is the largest sum of half a round trip and the distance from the
interpolated line. If the two largest bounds exceed the allowance, the trial exits with 1 as undecided.
`DistributedRunIT` checks that a run reports its bound. No test steps a clock or exceeds the allowance.

**What remains.** Drift between two measurements is not observed; NTP slews by at most 5 ms in 10 s. A stale read is certain to be
found only if it is older than the allowance plus the recorded error.
