# Open bugs of groups, receipts and operator paths

**Found by** models, on real processes or by reading 0.4.0. No fix was attempted for 0.5.0: most need a new rule of the log or change
the request path, and no time remained for a run on 40 domains. Each has an expected failure.

| how it shows | cause | test | fix to try |
|---|---|---|---|
| Probes displace a member of a failed object with three correct copies | [An excuse needs f + 2 stop reasons](probes-of-failed-object.md) | `FailedObjectProbeTest` | None known |
| Admission reads pages on the event loop | `StoredResultLimit.isExemptRepeat` looks up the request | `StoredResultLimitTest` | Look it up on a worker |
| An exclusion alarm hides the proven domain and its evidence | The certified state has only a flag | `ExclusionAlarmTest`, `ClusterQueriesTest` | Certify the pending exclusions |
| Readmissions that raise f by two invalidate receipts | [A receipt has f + 2 domains](../trust-anchor.md#receipts-across-a-readmission) | `ReadmissionReceiptTest` | Count excluded domains in a receipt's f |
| A response of 0.3.0 to `reinstate` does not verify | `ReceiptDecoder` allows for later operations only under revision 0 | `ReceiptDecoderTest` | Trust the annotation's digest for an invalid payload |
| A forced `set_service` can revive deleted entries | [The retention in force is unknown](retention-revives-entries.md) | `PreviousRetentionTest` | Let operators state it |
| An export of version 1 is imported with a retired key | [It lists no keys](restore-trusts-retired-keys.md) | `RestoreInputsTest` | Require an option |

**Wrong guesses.** Probes displaced no member of a group of five without learners in 40 s, nor in 20 s with two correct learners. The
test has three members and two hostile learners. Admission read no page until the copy had written a snapshot and restarted.
