# A change removed the last copy while dead members were still listed

**Found by** a model, testing real processes. After a power loss, three of an object's four members stayed down. Within the grace period, `remove_host` of the fourth
was accepted without `--allow-loss`. The object then had no member, and its confirmed write was unreadable (2 of 2 runs). The same removal 45 s later lost nothing.

**Cause.** [The removal checks](removal-of-last-copies.md) count the view's members, and the log lists a dead one until its conviction.

**Fix.** `prepare` and `submit` already ask every host for its status. If a removed host reports a copy, more than n - q remaining members must report theirs.
The log also counts toward the quorum only the members whose domains send blocks and have not reported them down.

**Cost and limit.** An operator whose machine reaches the removed host but too few other members needs another machine, or `--allow-loss`. The log cannot count a death that
no domain has reported yet, just as it cannot count one that follows the change.

**Test.** Both cases of `RunningCopyChecksTest`, and `HostRemovalTest.membersThatAreDownInTheGracePeriodCountAsNoHolders`, failed without their checks. The finder's script exits 0 because `prepare` refuses the change, and the group is rebuilt from the last copy.
