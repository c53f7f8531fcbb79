# A split could leave the moved objects without a quorum

**Found by** a model that did not write the code, with random drains, complaints and splits on the state machine (1 of 56 seeds).

**Cause.** A draining host keeps a member that has no substitute, but gets no new replica. With two such hosts in four domains the parent served, and its child had two members until a drain was cancelled.

**Fix.** A split waits until q holders, and the required f + 2, are on hosts that are not draining, down or in purgatory.

**Test.** `SplitTest.aSplitWaitsWhileTooFewHostsCanTakeTheChild`.
