# A manager without its data directory kept voting

**Found by** a model, on real processes: 10 s after `rm -rf data`, the manager was ready, a member, and had logged nothing.

**Cause.** Writes and `fdatasync` succeed on an open file that has no name any more. The next start finds the stores by path.

**Fix.** A segment remembers its device and inode number, and `DetachedStoreException` halts the manager with status 1.

| check | when | catches |
|---|---|---|
| The active segment's path has that key | On the event loop, before any sync callback runs | A deleted, renamed, replaced or unmounted directory, and a changed symbolic link |
| The same for every segment | Before the compactor changes a file, and every 500 ms | The loss of one older segment, or of the idle store |
| The previous group's header is still in the file | After each `fdatasync` | `cp` of an older copy, which keeps the inode |

So syncs can still complete for about 500 ms after the loss of a single older segment. A fault just after a check equals one just after the vote, which the protocol tolerates.

**Rejected on paper.** A timer alone confirms writes until it fires. The link count misses renames and mounts. Events of inotify arrive after the sync that they should have stopped.

**Wrong guesses.** The first overwrite check accepted any valid header, and an old copy has a seal at that offset. And one `stat` a sync looked free, but the median
of a 1 KB write and sync through the store rose from 292 to 340 µs to 401 to 425 µs (three alternating runs, ext4 without a journal, Linux 7.3, a shared virtual machine).
The probable cause is that a kernel with multigrain timestamps updates the inode at the first write after anybody has read its times. The system calls alone, interleaved in blocks of 60 on one file:

| after each write and sync | median of 1,800, three runs (µs) |
|---|---|
| Nothing | 215, 210, 207 |
| `stat` | 320, 323, 305 |
| `statx` for the inode number alone | 219, 218, 215 |
| `pread` of a header | 211, 213, 209 |
| `statx` and `pread`, as built | 222, 230, 213 |

**Cost.** 6 to 20 µs a sync in that table. Through the store on tmpfs, a sync took 16 to 19 µs against 13 to 64 µs before. On ext4, four alternating pairs of processes gave
385 to 498 µs against 329 to 421 µs, while other programs used the disk.

**Tests.** `DetachedStoreTest`, and `ManagerProcessIT.aRenamedDataDirectoryHaltsAnIdleProcessAndTheNextStartReportsTheLoss`. In a cluster of five real processes, the manager halted
11 ms after `umount -l` and 40 ms after `rm -rf`, restarted with origin `LOST`, and the cluster kept its write.
