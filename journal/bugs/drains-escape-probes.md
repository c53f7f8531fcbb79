# Drains let members escape their probes

A model found it while reviewing probes. Under `rotate-hosts`, a member drained 0.4 s after its first demand, before it was late. Its domain blocked the object for as
long as it had free drains, one for each host.

**Cause.** A drain replaced a member as soon as its substitute was ready, which is sooner than complaints reach a majority.

**Fix.** From protocol version 3, a drain replaces no member in its first 10 s, the time in which complaints reach a majority.

**Tried.** The wait first applied only to a member that replaced one of its own domain. That passed the test's seed and failed three others, until 20 to 45 s, because
a domain can also leave the group and return by its rank. Passing complaints on to the successor was not built: the attacker leaves before there are any.

With 13 domains of nine hosts and four hostile members, the last failed request of those three seeds is now sent after 6.1 to 6.3 s of 50.

**Tests.** `AvailabilityUnderAttackTest.rotatingHostsFailNoRequestAfterFifteenSeconds` was an expected failure. `EligibilityTest.aDomainCannotChangeItsMemberFasterThanProbesJudgeIt`
covers both ways. `eachHostHasOneFreeDrainEvenIfTheReplicaMovesEveryTime` moved a replica every 4.1 s, which is what the rule forbids. It now drains every 11 s, checks each move, and expects the
exact count for that time.

**Cost.** A drain can take up to 10 s longer.
