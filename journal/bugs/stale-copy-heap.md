# A stale copy exhausted the heap beside its replacement

**Found by** a model, testing real processes. A host whose state took 42% of its heap returned with an old copy, and crashed during the download at every start.

**Cause.** One retired copy was always loaded, whatever the limit. By reading, a candidate that reused an evicted copy bypassed the limit too.

**Fix.** A retired copy exceeds the limit only if its group lacks a quorum, and not if it is stale and its replacement is arriving. In a group with a quorum, a candidate whose evicted copy does not fit resigns.

**Cost.** A retired copy that never fits cannot reproduce a checkpoint, so it stays on disk longer.

**Tests.** `RetirementTest.aStaleCopyIsUnloadedIfItDoesNotFitBesideItsReplacement` and `aCandidateResignsIfTheCopyThatItReusesDoesNotFitInMemory` failed without the fix. The finder's script passes at 8632fe45.
