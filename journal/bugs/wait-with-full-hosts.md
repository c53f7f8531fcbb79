# `cordon wait` never passed if the hosts lacked capacity for learners

**Found by** a model, with seven real managers of capacity 2, and three objects of four members. `wait` exited 1 with "4 of 7 complete copies" although every lost copy was rebuilt. So the runbook's procedures for a failed disk and for patching could not be followed, nor the Ansible restart.

**Cause.** `HealthCheck` required the whole copy count, as in 0.4.0. Readiness and drains await only the copies that a host can take, and the alert only f + 2.

**Fix.** Once `MissingCopies` finds no copy that can be built, `wait` accepts an object that has all its members and raises no alert for its copies. It prints a warning, and `status` still shows the shortfall.

**Test.** `LearnerStatusTest.aMissingLearnerIsAProblemOnlyIfAHostHasCapacityForIt` and `HealthCheckTest.fullHostsExcuseNeitherAMemberNorARequiredCopy` fail without the fix. On the real managers, `wait` exited 0 after three disk replacements.
