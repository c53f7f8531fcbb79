# A bundled vote counted for a later replica on its host

**Found by** a model, reading, and reproduced with the log's test driver. A learner voted for a bundle and resigned. Its host got a new learner, the bundle was committed, and the batch was ordered with f + 1 holders.

**Cause.** A bundled vote names a host and no replica id, and waits for its bundle for up to 8 commits. Retiring a copy removed its votes only from the tallies.

**Fix.** From protocol version 5, a bundled vote does not count for an incomplete learner, which casts none. The join that completes a copy removes its host's waiting votes. Removing them at the retirement would miss a vote that is committed just after it.

**Not covered.** A vote that is committed after both joins of the next copy, which its host submits later. A validator drops bundled votes that have waited for 8 rounds.
`StaleBundleVoteTest.aLateVoteDoesNotCountForTheNextLearnerOnItsHost` is the expected failure. It injects that order of commits, and a fix needs a new rule of the log.

**Cost.** At a join, the host's other copies can lose waiting votes, and repeat them after 8 commits.

**Test.** `StaleBundleVoteTest` failed without it, with a complete and with an incomplete next learner.
