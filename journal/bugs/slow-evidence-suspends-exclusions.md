# One false accusation suspended all exclusions for wrong results

**Found by** a model that reviewed 0.4.0, on real processes. A host accused itself with 4,096 empty heights under an invented configuration with 240,000 settings. Its later lies were not excluded within 330 s. The documents admitted the same for a jar that hangs on an invented state.

**Cause.** Execution reads all settings at each height, and no unit counts that. The accuser chose both numbers. After 10 s, the verifier left every wrong execution undecided until the task ended, because a thread cannot be stopped and each further one could be lost too.

**Fix.**

- Accusers and corroborators limit the size of a service version in evidence to what a genesis file or an operator change can hold, and its product with the heights to 16 MiB. Verifiers of records do not, so earlier records stay valid.
- An overdue verification suspends only its own accuser. While one runs, further verifications call their jar in a `DisposableProcess`, which is killed after 30 s. One that is overdue and proves nothing pauses its accuser for 2 minutes, doubling up to 2 hours.

**Rejected.** Counting settings as execution units would change the verdict on a record near the limit. Merely dropping the suspension would let 13 domains leave 13 threads spinning on a host with one core. A new process for every verification would add the start of a JVM to every exclusion, and killing the shared process would let a liar interrupt every object.

**What remains.** The first two calls that hang stay in the shared process until the manager restarts, as before.

**Tests.** `InventedServiceTest`, `EvidenceRelayTest.verificationThatNeverReturnsDoesNotBlockOtherDomainsEvidence`, which asserted the suspension before, and `ServiceProcessTest.aCallThatDoesNotReturnEndsWithItsDisposableProcessAndSparesTheSharedOne`. No test runs a hanging jar through a whole cluster.

**Cost.** With a service version above about 3 KiB, evidence covers fewer heights, so a dispute takes more steps.
