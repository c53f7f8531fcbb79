# A dense reply can end `backup` on a small heap

**Open,** without a test. Found by a model, on real processes: one hostile reply of 33 MB ended `backup` with `OutOfMemoryError` in 2 of 6 runs with a heap of 256 MiB, and in none of 3 with 512 MiB.

**Cause,** by reading. A reply is limited by its call, and a backup call admits 32 MiB, because a cluster state can be large. That many bytes of small objects decode to an estimated 300 MB.

**Not tried yet.** Limiting the reply's kind, and so its fields, to the one that the call expects before it is decoded.
