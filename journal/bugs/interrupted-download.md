# Interrupted downloads throttled a sole source

**Found by** a model, testing real processes. After three or four restarts of the candidates, a 50 MB object without a quorum was rebuilt at 670 KiB/s.

**Cause.** A replica id gets two free copies of the state, and a restart discards its chunks. Further chunks had the rate that limits hostile repeats.

**Fix.** A group without a quorum gets them at the background rate, which is 32 times as high. Refilling the free copies was rejected, because hostile candidates of every group could use that.
Resuming a download across a restart would remove the repeats themselves, and was not built.

**Cost.** A hostile candidate of such a group can draw 2 MiB/s from each source, with 40 domains. A group with a quorum keeps the low rate, from several sources.

**Test.** `SourcesTest.aSoleSourceDoesNotThrottleADownloadThatRestartsHaveInterrupted` failed without the fix. The finder's script passes at 8632fe45, with a receipt 7 s after the fourth restart.
