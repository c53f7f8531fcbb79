# The steps of the upgrade from 0.1.0 lost writes or did not start

**Found** by a model that followed them with the real 0.1.0 build.

| effect | cause | new step |
|---|---|---|
| With the operator's clock 5 s behind, the backup lacked the last writes | The `backup` of 0.1.0 compares log time with the wall clock | Wait until the last writes are in a certified state |
| With `data_directory` set, every domain reported lost state | Only the new `data/` has the marker of a first start | Move that directory to the configured path |

**Test.** The first cause is in a released build and the second in the text, so no unit test shows them, and the finder's reproduction scripts, which have the
old steps, cannot pass. Copies with the new steps exit 0. With a wait of three checkpoint intervals, 5 of 5 backups were complete.
