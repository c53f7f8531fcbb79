# Clocks of load machines drift

**Symptom.** Trials on 400 machines reported reversals of real-time order (P1), one in 900,000 requests and later dozens.

**Cause.** The checker allows 10 ms between the load machines' clocks, and nothing verified that. After an hour without NTP
they were 145 ms apart: on two machines, every quantile of a receipt's time minus its log time differed by that much.
The first reversal was one of 11 ms between those two.

Six trials were affected. Their histories were shifted by each machine's median delay for the receipts of the same batch,
up to 184 ms, and checked again with 10 ms. None then had a violation of P1.

**Fix.** Each load machine measures its offset from the coordinator before and after the load, and converts its history
(`clock_offset.py`). The allowance stays at 10 ms. A larger one would have hidden stale reads of that age.

**What remains.** The measurement's own error, half a round trip, is not recorded and adds to the allowance.
