# A failed first run disabled `--backup` and `--since`

**Found by** a model that tested the real programs. In a cluster older than its history, `changefeed --cursor F` failed and advised those options. With them it failed again.

**Cause.** The first run stored its start position, and any stored cursor took precedence.

**Fix.** `FeedStart` applies the options to each object that has not been read, and skips an older position to `--since`. A backup never replaces a position that was read, which would silently skip changes; the error names the cursor file. Storing no cursor before the first change would not suffice, because idle objects advance.

**Test.** `FeedStartTest`, which tests the new class. The failure itself was seen only on a cluster.

**Cost.** A cursor that skips to `--since` does not detect a fork before that time.
