# A moved group never copied its change history, and nothing waited for it

**Found** by models: the first on real processes, the others by reading.

| how it showed | cause | fix | test in `ChangeFeedTest` |
|---|---|---|---|
| Four new members stayed incomplete, although the former ones ran | Only holders and witnesses were asked, and a member is its domain's witness | Every active host is asked, in waves of up to 32 | `aGroupThatHasMovedCopiesTheHistoryFromItsFormerHosts` |
| Replacing disks or hosts in turn lost the history | No readiness check and no command knew of it | [One rule for all waits](../change-history-durability.md#waits) | `replacingEachDiskAsSoonAsThePreviousHostIsReadyLosesNoBlock`; also `ChangeHistoryCheckTest` and `ChangeHistoryIT` |
| After a restore from an archive, the metric stayed above 0 for the retention | An empty reply meant both "busy" and "lacks it" | Replies tell them apart, and a block that all hosts deny ends the walk | `hostsBecomeReadyIfNoHostHasTheBlocks` |
| A damaged run was neither copied nor counted | Only the two ends of a span were read | A start reads the newest 4 MiB, and an audit all blocks | `aDamagedRunInsideASpanIsCopiedAgain` |

**Cost.** After a lost disk, readiness can take as long as the copying. An audit reads up to 256 KiB/s.
