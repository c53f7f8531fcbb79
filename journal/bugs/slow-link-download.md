# A download over a slow link mostly received repeats

**Found by** a model, on real processes. The only free host of a group of 4 received 10 Mbit/s (`tc`), so a state of 10 MB needs 8 s.
In two runs its link carried 47 MB, and the replacement joined after 36 and 37 s. At 1,000 Mbit/s it took 1 s.

**Cause.** A chunk request timed out after a fixed 1 s, and a late reply was no latency sample. Once the replies queued for longer, every source counted as failing
and got a new request each second, which kept the queue full. Failing sources do not reserve the last 16 chunks, so all were asked for the same one.

**Fix.** A late reply measures the source's latency, and the timeout is four times that, from 1 to 8 s. In two runs the link then carried 11.5 MB, and the replacement joined after 9 s.

**Test.** `TransferTest.aDownloadOverASlowLinkTakesAtMostTwiceTheTransmissionTime`. Its simulated times for 10 MB from five sources:

| Mbit/s | 4 | 8 | 10 | 16 | 25 |
|---|---|---|---|---|---|
| Transmission | 20.8 s | 10.4 s | 8.3 s | 5.2 s | 3.3 s |
| Before | 26.7 s | 33.5 s | 22.6 s | 10.7 s | 3.7 s |
| After | 27.8 s | 11.3 s | 9.5 s | 5.7 s | 3.5 s |

**Cost.** A request that is lost on its way to a slow source is repeated to that source after up to 8 s.

**Failed attempt.** Measuring from the first request for a chunk counted lost replies and outages as latency. `RebuildTest.aSlowDownloadStaysOnItsHost` failed, and so did
`TransferTest.aSourceThatReturnsAfterAnOutageTakesOverTheChunksOfSilentOnes`. The latency is measured from the last request.
