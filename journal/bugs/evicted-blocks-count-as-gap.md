# After a restart, blocks that were deleted for the capacity count as a gap

**Open.**

**Found by** a model that saw "No running host has block" in the logs of restarted hosts. Another reproduced it.

**How it shows.** Four holders on disks of 96 MiB had deleted their oldest change files for the capacity, and all eight hosts were restarted. In one run, all four holders logged a gap. In another, one holder was then stopped, and `change prepare` of its removal was still waiting when it was killed after 200 s; its message was not captured. Without the restart, no host logged a gap, and the command succeeded. No change is lost.

**Cause.** `ChangeFiles` keeps the time of its last deletion only in memory. After a restart, a copy searches for the deleted blocks, which every host denies, and reports a gap. A removal waits for a gap unless f + 1 domains report the history complete. The report ends within about 10 minutes of the host's next deletion, which takes up to about a sixteenth of the capacity in writes. `change prepare --allow-loss` overrides the wait. By reading, a new holder whose disk has room for all remaining blocks reports the same gap without a restart.

**Why it is not fixed.** The host must store that time, with the capacity at which it applied, so that an enlarged disk forgets it. That changes the stored format. Inferring the time from a nearly full history was rejected without an attempt: such a prediction [has lost changes](history-near-capacity-not-copied.md), and missing file numbers also result from the retention and from splits.

**Test.** `EvictedHistoryTest.deletedBlocksAreNoGapAfterARestart` is an expected failure. Its first version passed, because the replay wrote enough duplicate blocks to cause another deletion.
