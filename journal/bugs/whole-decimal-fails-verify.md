# `verify` rejected a response whose request had 5.00

**Found by** a model, on real processes, with a codec that encodes decimals and integers differently.

**Cause.** The codec got the decimal 5, and the response echoed `5`, which `verify` parsed as an integer.

**Fix.** The echo has `5.0`, which parses to the same decimal. Payloads and the annotation's digest are unchanged; keeping the caller's zeros would have changed the payloads, and so refused repeats across the upgrade. A response that an earlier release saved still has `5`: verify its `receipt.record`.

**Test.** `JsonTest.anEchoGivesACodecTheSameNumbersAsItsRequest` failed without the fix. The finder's script passes.
