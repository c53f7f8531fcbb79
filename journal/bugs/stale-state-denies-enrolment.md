# A gateway behind a partition said that an enrolled key was not enrolled

**Found by** a model, on real processes. A gateway that reached only a cut-off standby answered 403 `key-not-enrolled` from a state that was 25 s old, so the caller did not fail over.

**Cause.** A refresh of the clients counted as successful with a certified state of any age.

**Fix.** It fails unless the state is recent, so the gateway answers 503. The same refresh decides `key-revoked`, a consumer's missing role, and "is not the key of an enrolled client".

**Test.** `ClusterQueriesTest.onlyARecentStateShowsWhichClientsAreEnrolled` failed without the fix. The finder's script passes.
