# The change history as confirmed data

[docs/change-feed.md](../docs/change-feed.md#on-hosts) has the rule. Up to 0.4.0 the history was promised as durable and kept like a cache, and models that tested it lost all of it in three ways.

## Waits

Hosts report for each copy whether its history is complete, being copied or unavailable. No log rule changed. Only the last option was built, so the others have no numbers.

| option | drawback |
|---|---|
| A learner is complete in the log only with its history | A vacancy would wait for hours of copying |
| Wait until no holder is copying | One hostile holder blocks every drain, and each step of a rolling reboot takes hours |
| Wait for f + 2 complete domains | It never ends with fewer copies, after a restore from an archive, or with `change_history_hours: 0` |
| **Either of those two, and late holders count as faulty** | See below |

With at most 2f copies, reports alone cannot tell f hostile holders that claim to copy from correct ones that copy beside hostile ones that claim to be complete. Only time can. So a holder must follow a schedule that ends after a day, and up to f late domains are ignored if another holder has finished. A liar that reports no progress costs a minute, and one that invents progress up to a day. It costs nothing where f + 2 domains are complete. The reference history of 72 hours needs about 6 hours, computed from 64 blocks a request and 50 requests a second.

The copy that replaces a lost one can be on any host, so a host asks the holders of all objects. At first only a start with a lost disk did so, because a power loss of 400 hosts opens up to 160,000 connections. That [lost the history](bugs/second-start-skips-history.md).

The first design read every block before a host was ready. The reference host has about 24 GB of them, so a start reads 4 MiB of each chain and the index, and an audit reads the rest.

A walk [skips a gap](bugs/gap-stops-history-copy.md).

## I/O errors

Every handler on the history's paths, and what an error leads to.

| place | in 0.4.0 | now |
|---|---|---|
| `ChangeFiles.loadFiles`, listing the directory | The task fails, and the next one lists again | The same |
| `ChangeFiles.tryLoadFile` | **The file was deleted** | It is kept and read again. Its readable runs are served. |
| `ChangeFile.readIndex` | **The file was deleted** | The runs are scanned, and the index is written again |
| `ChangeFile.loadFile`, a wrong checksum | **The later runs were lost, and after a first damaged run the file was deleted** | The run is skipped. A damaged length still hides the rest of an unsealed file, which is copied again. |
| `ChangeFile.findSpans`, a wrong checksum | Intact blocks were absent | The index is rebuilt |
| `ChangeFiles.findMatch` | The search ended at the failing file | It continues, and a miss is an error |
| `ChangeFiles.readBlocks` | The reply was dropped | The blocks so far are returned; without any it is an error |
| `ChangeFiles.findSpanStart` | The block counted as missing | Each block is read |
| `ChangeStore.checkChain` | The block counted as missing | Peers are asked, the read is repeated, and the copy stays incomplete |
| `ChangeStore.readPath` | A peer got the same reply as for a missing block | Peers and consumers are told that it is unknown |
| `ChangeStore.startWrite`, a write or a sync | **Every height was durable** | The runs go to a new file, and nothing is durable or complete before |
| `ChangeStore.addBlock`, 32 MiB unwritten | **The block was dropped** | Execution pauses |
| `ChangeStore.startMaintenance`: the capacity, a deletion, a seal | Repeated after 10 s | The same. The spans stay in memory until their index is written. |
| `ChangeDirectory.getCapacityBytes`, little free space or a size of 0 | **Files were deleted** | No effect |
| `ChangeBackfill.readHead` | **The copy counted as complete** | Repeated after 2 s |

## The simulator

`CHANGE_HISTORY_IS_DURABLE` parses the durable files itself and compares them with the sequential replay, every 2 s and at the end of each seed. The run that erases all copies but one allows a loss, because that copy can be a new one.

## Checks

- The first test of damage inside a span passed on the old code. The simulated crash had deleted the unsynced index, so the start scanned the file and found the damage.
- Four managers of the real 0.4.0 build wrote 3,000 changes into sealed and unsealed files. After the upgrade the feed had the same lines, and again after each disk was replaced as soon as the previous host was ready.
- Not tested: the pause of execution at 32 MiB, beyond the store's signal; the audit that follows the first pass; the delayed deletion of a retired copy; a failed read of the head.
- Retention is in log time, so a downtime longer than the retention expires the whole history once the time is confirmed. That is unchanged.
