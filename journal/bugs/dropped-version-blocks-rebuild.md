# A dropped state version blocked a rebuild

**Found** by a model, by reading and then on real processes: 10 domains, a group of 4, 72 MiB of state and heaps of 114 MiB. One member crashed, and two more 18.5 s later.
The two intact members did not rebuild the group in 70 s. With heaps of 512 MiB it took 6 s.

**Cause.** A host that is short of memory [drops intermediate versions](versions-after-member-crash.md). As unconfirmed checkpoints settled, the one that candidates download moved to a dropped version.
Without a quorum it stayed there, and only a missing *latest* checkpoint caused a replay.

**Fix.** While its group lacks a quorum, a copy also replays from its snapshot if it has dropped the version that candidates download.

**Test.** `DroppedVersionTest` failed without the fix. With it, the reproduction script's object served after 18 s.

**Cost.** One replay on each such host, while the object refuses requests anyway.
