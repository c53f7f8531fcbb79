# A former member's last copy could not catch up from the endorsers

**Found** by a model that read the [earlier fix](survivor-lacks-entries.md), and reproduced it on real processes: 16 domains, a group of 7, no spare and a suspicion timeout of 15 s.
One member crashed. The other six certified a checkpoint and lost their disks before it settled. The object did not serve in the 90 s after the first one returned.

**Cause.** Six reporters exceed f, so candidates downloaded that checkpoint, whose state no host had. The survivor's copy was retired, and only members and candidates got entries from
their validator and batches from the endorsers.

**Fix.** While a group lacks a quorum, every copy asks its validator, and endorsers also offer their batches to the listed former members, which may already read them.
Letting a candidate reuse that copy was tried first, and undone: the log can place the domain's candidate on another host.

**Test.** `LaggingSurvivorTest.itCatchesUpAsAFormerMemberBehindAConfirmedCheckpoint` failed without the fix. With it, the reproduction script read 31 writes back after 9 s.

**Cost.** Two more offers a second to each former member of a group without a quorum.

**Limit.** With the default timeout of 4 s, the script failed with and without the fix. By reading, and as seen in the simulator, the log then removes the first member before it learns of the six losses, so the
checkpoint settles and the endorsers delete its batches. That equals the loss of every copy of a settled write. Any rule for deletion can race with an undetected loss.
