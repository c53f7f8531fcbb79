# A longer retention revived deleted entries

**Found** by two models, testing. Prescriptions that a retention of 0 had deleted were `FOUND` after it was raised. So were the expired entries of
a jar whose next version declared a retention.

**Cause.** Only a batch under a declared retention stored the horizon.

**Fix.** The configuration has `min_horizon_ms`. The log runs no service code, so `change prepare` puts the retention in force into the signed
change, and the log subtracts it from the time at which it applies the change. Exports and restores move that horizon into each state.

**Rejected without a trial.** An empty batch for each object before the change would make idle objects need the old jar, so undoing a forced
change to a missing jar would stop them. Storing a horizon in every batch changes every service's roots, and misses idle objects.

**Tests.** `ExpiryHorizonTest.aLongerRetentionRevivesNothingBelowTheHorizonOfTheConfiguration` fails without the rule; `RetentionChangeTest` and
`PreviousRetentionTest` cover the log and the command. The finders' three reproduction runs exit 0.

**Cost.** It needs protocol version 3. `change prepare` needs the active jar for `set_service`; without it, operators state the retention.

## `--force` without the active jar

**Found by** a model, reading 0.4.0: `--force` left the retention out, so the bug returned. `prepare` now refuses, unless `--previous-retention-ms` states it. Assuming 0 was rejected: it deletes every entry that the lost jar retained. `PreviousRetentionTest.aChangeWithoutTheActiveJarNeedsAStatedRetention` replaces the expected failure, which demanded a value that nothing could know. A forced change away from a lost jar needs one more option, and a wrong value is the signers' statement.
