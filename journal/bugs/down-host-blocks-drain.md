# A host that was down stopped a rolling restart at its domain

**Found by** a model, on real processes of 0.4.0. The drain asked for that host to be drained too, which is impossible, and the domain's other hosts stayed drained.

**Cause.** `DrainCheck` lets a domain lose its standbys only if all its hosts are draining.

**Fix.** It skips a host that the log lists as down or in purgatory, that does not answer, and that has no member.

**Test.** `DrainCheckTest.aDownHostWithoutMembersDoesNotBlockTheRestOfItsDomain` failed without the fix.
