# A disk loss before a promotion counted as lost state

**Found by** two models, testing real processes. A host that was no standby got an empty disk and recovered. When `set_standbys` later promoted it, the log stalled with `this domain has lost state`.

**Cause.** Every host stores `disk_lost`, and only admission as a standby cleared it.

**Fix.** A host also clears it when its feed has a commit after which it is no standby, and whose log time is not before the host's start. Any commit would not do: a lagging
validator could feed it one from before a promotion that it has forgotten. Flags that 0.2.0 left are cleared in the same way.

**Cost.** The rule reads the wall clock. A clock that is behind, together with such a lagging feed, makes the loss an undetected rollback.

**Test.** `StandbyPromotionTest` fails without the fix. Both reproduction scripts pass at 047a94e0.

## A clock that was ahead at the start

**Found by** a model, reading. The host kept the wall time of its start, so after a correction of its clock `disk_lost` stayed until log time reached that value. Its promotion then stalled the log while one domain of four was down.

**Fix.** The start is the current wall time minus the monotonic uptime. While the clock stays ahead, `prepare` and `submit` [count the host as down](unwritable-standby-stalls-log.md) if it would become a standby.

**Test.** `StandbyPromotionTest.aClockThatWasAheadAtTheStartDoesNotKeepTheDiskLoss` fails without the fix.
