# An exclusion alarm hid the proven domain and its evidence

**Found by** a model, on real processes of 0.4.0. The log named the excluded domains, `status` named none, and `evidence export` said that the proven one had never been excluded.

**Cause.** The certified state had only a flag.

**Fix.** From protocol version 5 it lists each pending exclusion with its corroborators. `status`, the page, the log, `spec export` and `evidence export` use that list. The exported record shows no exclusion, so both verifiers still reject it; `cordon verify` adds that its evidence is valid.

**Tests.** `ExclusionAlarmTest` and `ClusterQueriesTest.theEvidenceOfAPendingExclusionIsExported` were expected failures. The scripted state of the second now has the list.

**Cost.** f + 1 digests in the global state for each pending domain.
