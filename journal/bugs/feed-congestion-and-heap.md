# The feed congested a slow link, and exhausted a small heap

**Found by** a model that tested the real programs. At 1 Mbit/s, consumers fetched each path from every host and exited with `TIMEOUT`. With results of 16,000 bytes, `changefeed` ran out of a heap of 256 MB at every start.

**Cause.** 64 downloads started whatever the link carried, and each asked a further host every 250 ms. Each kept 64 blocks of any size.

**Fix.** `DownloadPacer` keeps about a second of replies in flight, and a further host is asked only if the last sends nothing. A slow host is not preferred again, so a hostile one gains little by trickling. The window counts bytes: a count of calls would grow on small replies and then admit 64 large ones. `ChainDownload` keeps only the digests of blocks beyond its share of 64 MiB.

**Test.** `SlowLinkTest` and `ChainDownloadTest.blocksBeyondTheMemoryLimitAreFetchedAgain`.

**Cost.** Large blocks can be fetched twice. A feed starts with two full replies in flight.
