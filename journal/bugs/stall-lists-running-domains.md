# A stall made `change prepare` list running domains as stopped

**Found by** a model, in runs with pauses and partitions. During or just after a stall, `change prepare` listed 11 or 12 of 13 domains as not running, and suggested `--allow-stall`. With that option, a removal was refused because "0 running domains" kept a standby.

**Cause.** The command counts a domain as running unless f + 1 validators have no recent block from it. In a stall, no domain creates blocks.

**Fix.** If fewer than Q domains count as running, a refusal names the stall and suggests no override. An error that also occurs with all domains running, such as an unknown name, is reported as before. The same changes are refused as before, by `prepare` and `submit`.

**Test.** `StalledLogChecksTest.aRefusalThatAStallCausesNamesTheStall` failed without the fix. On four real managers, of which two were killed, `prepare` named the stall, and it passed after their restart.

**Not chosen.** Counting a domain as running if its validator answers would accept a removal during a partition, and operators may reach only some domains.
