# Actions beside `set_protocol_version` followed the old rules

**Found** by a model, testing. One change with `set_protocol_version: 3` and a longer retention revived a deleted prescription.

**Cause.** A version applies from the next commit. By reading, such a change also kept a jar's old containment, recorded no former operator key, left `--allow-loss` unsigned and skipped most of the log's removal checks.

**Fix.** `prepare` and `submit` accept `set_protocol_version` only as the single action. Under version 2, `prepare` refuses a `set_service` that may lengthen the retention, unless `--force` is given.

**Tests.** `ChangeInputsTest.aProtocolVersionIsActivatedByAChangeOfItsOwn` and `PreviousRetentionTest.aLongerRetentionUnderProtocolVersion2NeedsForce` fail without the fixes. The finder's reproduction script cannot pass, because `prepare` refuses its change. Its control, with two changes, exits 0.

**Cost.** Two changes in place of one. Under version 2, `prepare` needs both jars to compare their retentions.
