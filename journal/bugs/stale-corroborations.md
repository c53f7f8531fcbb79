# False corroborations outlived the compromised key

**Found by** a model, testing real processes. Two domains were compromised and cleaned one after the other. Their false corroborations added up to f + 1, and
excluded a correct domain for which no evidence existed. Lowering f with `remove_domain` had the same effect.

**Cause.** The log kept a corroboration for as long as its domain was active. The bound f holds for one epoch's keys, not for all keys that a domain ever had.

**Fix.** From protocol version 3, a corroboration counts only in the epoch that committed it. Cleaning a domain replaces its keys, which ends the epoch. Correct hosts
already repeated their open corroborations in each epoch. Those that version 2 stored name no epoch, and are dropped at the activation.

**Cost.** A rule of the log. Liars whose evidence arrives at different times need another round of corroborations after each exclusion; that delay was not measured.
An `exclusion_alarm` ends briefly at each epoch change, until the corroborations are committed again.

**Tests.** In `CorroborationTest`, `aCorroborationDoesNotOutliveTheHostsOfItsDomain`, `corroborationsDoNotCountAgainstALaterLowerThreshold` and
`corroborationsOfProtocolVersion2DoNotCountInVersion3` failed without the fix. Both variants of the finder's script pass at e72bfa38.
