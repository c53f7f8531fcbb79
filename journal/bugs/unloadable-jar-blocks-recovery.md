# A jar that hosts could not load defeated its own recovery

A model found it while testing real processes. A new jar's static table fitted the operator's heap and not the hosts'. After a rollback and
`service recover`, the object had no members.

**Cause.** An abandoned height executes as the empty batch under its own configuration, and even that asked the service for its retention.

**Fix.** From [containment version](../containment-versions.md) 1, an empty batch leaves the state unchanged and needs no code (`UnusedService`).

**Test.** `ExpiryHorizonTest.anEmptyBatchNeedsNoServiceAndKeepsRetainedEntriesFromContainmentVersion1` fails without the change to the executor.

**Cost.** Under a jar, empty batches purge no expired entries. The next request does.
