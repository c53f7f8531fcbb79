# An archive that ended before the backup revived writes, or was refused whole

**Found by** a model, as two leads. Another model reproduced both on real processes.

| trigger | effect | test |
|---|---|---|
| `restore objects` discards writes. A backup follows before the object's next write, and is restored with the old archive. | The discarded writes returned, with exit status 0 | `BackupIT` |
| The backup is newer than the archive in one object, as one with `--source` can be | The restore was refused, so the other objects could not get their archived writes | `ArchiveConfigurationIT.eachObjectGetsTheNewerOfItsBackupAndTheArchive` |

**Cause.** The restore compared only the chains. `restore objects` returns a chain to an earlier block, from which the discarded blocks continue.

**Fix.** Heights never fall, so they decide. An object whose backup has a later height than the archive's end keeps the backup's state, and the command names it. If the archive then adds nothing to any object, it is refused as before.

**Not changed.** A backup from before `restore objects` and its archive give the state at the archive's end, when those writes were in force. Neither has a record of the later change.

**Cost.** None.
