# Two concurrent calls of `change submit` both exited 0

**Found by** a model, on real processes of 0.4.0. The change was applied once.

**Cause.** Each call took any record of the change as its own outcome.

**Fix.** A call adds a random `submission_id`, which the log records with the change. It exits 1 if the record has another id. Of a change with several parts, the last decides.

**Test.** `LocalClusterIT.onlyOneOfTwoConcurrentSubmissionsSucceeds`.

**Cost.** 9 bytes in each record, from protocol version 5. The id is unsigned, so a hostile validator can alter it. That changes only the exit status, and the message still says that the change was applied.
