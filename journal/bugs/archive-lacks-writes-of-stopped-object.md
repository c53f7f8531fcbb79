# An archive lacked the last writes of an object that refuses requests

**Fixed in 0.6.0.** Found by a model, as a tester on real processes. An object was frozen under load. An archive that had followed the cluster for another 70 s restored 1,907 of 1,912 confirmed writes, where the manual says that a disaster loses about the last 5 s. The restore did print the time up to which it was complete, which preceded the freeze.

**Cause.** Only a receipt for a read of the chain's head proves an archive's blocks. A frozen object, or one without a quorum, orders no read. So the writes after the archive's last read, which a follower repeats every 0.5 s with up to 150 objects, stay out until the object serves again. They are lost only if the object's copies are lost meanwhile. The same stall ends `archive --follow` for all objects after its `--timeout`.

**Rejected.**

| option | obstacle |
|---|---|
| Answer reads of the head during a freeze | A freeze is safe because no host signs a result. That is a rule of the log and of execution. |
| Prove the head from the object's certified checkpoint | It needs a new message and a new manifest format, and misses the writes after that checkpoint |
| Store the blocks that hosts offer without a proof | One hostile host could forge writes |

**Fix.** When an object's head has had no receipt for 2 s, `TailWriter` asks every host to sign the last block that it
has executed. Equal attestations of f + 1 domains include a correct host's, so the blocks are those of the order. They
need no ordered request and no result header, so a freeze stays safe. A recovery can still abandon such a height. So
the blocks go to a separate tail file, which any later receipt or backup supersedes, and the cursor does not pass them.

**Limits.** If fewer than f + 1 domains have a copy and answer, nothing proves the writes, and the command warns. A
[stale backup](../../docs/backup.md#stale-backups) with `--source` saves them on trust. While an object is stopped, each
host gets one query for it every 10 s.

**Tests.** `ArchiveTailTest`, and `ArchiveConfigurationIT.anArchiveHasTheLastWriteOfAFrozenObject`, which was an expected failure.
