# A former member could fetch all later requests

**Found by** a model, testing real processes. A removed host started with an old disk, and obtained a patient id from 45 s after its removal.

**Cause.** Sources served batches to every member of the last 16 views, however long ago those ended.

**Fix.** A host that has left gets batches only up to the first settled checkpoint of a later view (`ReadLimits`). Refusing it at once was rejected, because it must reproduce that checkpoint
to delete its copy, or to refute a captured group. Chunks and probes already required a current replica.

**Cost.** A host that returns after that checkpoint is no longer listed cannot verify it. Its copy stays until the host has a new replica of the object, or too many retired copies.

**Test.** `SourcesTest.aFormerMemberGetsNoBatchAboveTheFirstSettledCheckpointWithoutIt` fetched 76 batches without the fix, and 1 with it. The finder's script passes at 34842966.
