# One change could remove every host that stores the log

**Found by** a model, testing real processes. A change replaced and removed the standby of all four domains. The log never committed again, and no backup was possible.

**Cause.** `OperatorPlan.keepsRunning` counted running hosts. A new standby has no log, and must fetch it from a previous one, which it refuses once that one is removed.

**Fix.** `RemovalChecks` requires that f + 1 running domains keep a host that is a standby now, also with `--allow-stall`. It takes the smaller f of the two memberships.
Letting removed hosts serve the snapshot was not built: operators may stop them at once.

**Cost.** A rule of the log from protocol version 3; until then `prepare` and `submit` refuse. Such a replacement takes two changes.

**Not covered.** The rule does not ensure that a remaining standby has applied the epoch's last commit before the removed ones are cut off. That was [fixed later](epoch-end-holders.md).

**Test.** `HostRemovalTest.moreThanFDomainsMustKeepAHostThatStoresTheLog` failed without the fix. The finder's script exits 0 because `prepare` refuses its change.
