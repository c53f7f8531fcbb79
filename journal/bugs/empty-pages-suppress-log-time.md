# Empty feed pages suppressed the log time

**Found by** a model, with seed 21 at 9da84e74, as `PROGRESS` before any fault. The log reached commit 446, and every host stayed at commit 7 and was not ready.

**Cause.** `FeedPublisher` sent a commit without content for a host only if that host's last page was 100 ms old. An empty page, which answers a heartbeat every 200 ms, counted as such a page, although it carries no log time. In this idle cluster with 95 ms rounds, every commit came less than 100 ms after an empty page, for 73 s.

**Fix.** The interval runs from the last page that had an update. With this change alone, the seed passes at 9da84e74. The first guess was a stall of the log, but the log never stalled, and neither a6fed625 nor 3e63b7fe touches the publisher.

**Test.** `FeedTest.hostLearnsTheLogTimeFromCommitsThatDirectlyFollowEmptyPages`. Without the fix the host learns none of five commits.

**Cost.** A host of an idle cluster gets the time updates that were suppressed, still at most one in 100 ms. A host that gets an update at least every 200 ms gets no empty page, so nothing changes for it.
