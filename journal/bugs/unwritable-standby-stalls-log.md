# `set_standbys` accepted hosts that could not store the log

**Found by** a model, testing real processes.

**How it showed.** Two hosts of four domains had full disks, and one change made them the standbys. `prepare` and `submit` exited 0, and the log stalled until space was freed. No change could undo that.

**Cause.** The log knows only `down_hosts`, and such a host still sends heartbeats. `RunningCopyChecks` counted each host that answered as up.

**Fix.** `HostStatus` has two flags, with which `prepare` and `submit` count a planned standby as down:

| flag | set if | counts for |
|---|---|---|
| `log_storage_failed` | The log storage is not writable, or a sync has been pending for the suspicion timeout | Every planned standby, because `move_host` of another standby can need this one for the majority |
| `promotion_unsafe` | The disk is below its reserve, so that the log stops at the end of its preallocated segment, or [its loss is still recorded](promoted-standby-disk-loss.md) | Only new standbys, so that a cluster that is short of space can add hosts |

The acceptor's count of stuck ticks would not do, because a host that is no standby starts no sync there. So `Storage` reports the age of its oldest pending sync.

**Cost.** None on the request path, but for one clock read in each `sync` call. The log itself does not make this check, and a stuck disk shows only once the host writes.

**Tests.** `RunningCopyChecksTest.hostsWithUnusableDisksBecomeTheStandbysOfOnlyFDomains` fails without the fix. `StandbyPromotionTest.aHostReportsADiskWithWhichItCannotBeAStandby` has the flags.

**Rerun.** With the fix, the tester's script gets a refusal that names both hosts.
