# A dense reply could end `backup` on a small heap

**Found by** a model, on real processes: one hostile reply of 33 MB ended `backup` with `OutOfMemoryError` in 2 of 6 runs with a heap of 256 MiB, and in none of 3 with 512 MiB.

**Cause.** A backup call admits 32 MiB, because a cluster state can be large, and the limit on objects grew with the size, to 4.3 million.

**Fix.** That limit stops growing at the size of a transfer, 10 MiB, which gives 1.4 million. Only a cluster state and evidence are larger: the first is one byte string, and the second has at most 2^19 objects. Checking the reply's kind first would not help, because the expected kind can be dense too.

**Test.** `ReplyLimitsTest.theLargestReplyMayBeAClusterStateButNotSmallObjects` fails without the cap. The run on processes was not repeated: it has no script.

**Cost.** None for correct replies.
