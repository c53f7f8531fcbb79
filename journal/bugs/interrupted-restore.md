# An interrupted restore left a cluster without its objects

**Found** by a model, testing. After a SIGTERM, the managers started with 2 of 20 objects and never served. An interrupted export blocked its repeat,
and an interrupted import left records behind.

**Cause.** The genesis file and host directories were written first, at their final paths.

**Fix.** `StagingDirectory` writes the whole cluster and then moves it, the genesis file last. A signal removes the staging directory. An export's partial
file has a unique name and is deleted on exit.

**Test.** `StagingDirectoryTest` fails if the cluster is written in place. The finder's reproduction script exits 0, and finds no staging file.

**Cost.** One move of the output at the end, which was not measured. After a SIGKILL or a power loss, operators must delete the output directory.
