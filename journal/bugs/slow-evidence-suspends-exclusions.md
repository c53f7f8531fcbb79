# One false accusation suspended all exclusions for wrong results

**Found by** a model that reviewed 0.4.0, on real processes. A host accused itself with 4,096 empty heights under an invented configuration with 240,000 settings. Its later lies were not excluded within 330 s. The documents admitted the same for a jar that hangs on an invented state.

**Cause.** Execution reads all settings at each height, and no unit counts that. The accuser chose both numbers. After 10 s, the verifier left every wrong execution undecided until the task ended, because a thread cannot be stopped and each further one could be lost too.

**Fix.**

- Accusers and corroborators limit the size of a service version in evidence to what a genesis file or an operator change can hold, and its product with the heights to 16 MiB. Verifiers of records do not, so earlier records stay valid.
- An overdue verification suspends only its own accuser. While one runs, further verifications call their jar in a `DisposableProcess`, which is killed after 30 s. One that is overdue and proves nothing pauses its accuser for 2 minutes, doubling up to 2 hours.

**Rejected.** Counting settings as execution units would change the verdict on a record near the limit. Merely dropping the suspension would let 13 domains leave 13 threads spinning on a host with one core. A new process for every verification would add the start of a JVM to every exclusion, and killing the shared process would let a liar interrupt every object.

**The first calls.** Up to two calls that hung stayed in the shared process until the manager restarted, and under containment version 0 further lies stayed undecided. A model had found that by reading.
`CallTimeout` now kills the shared process when a verification's call has run for 2 minutes. Other calls are repeated, and all later verifications get a `DisposableProcess`, so a liar interrupts the objects once for each start of the manager.
Containment version 0 has no such process, so each hang restarts its shared one. There a hung call had blocked the jar's only instance for good.
The tests are `ServiceProcessTest.aCallThatTimesOutEndsTheSharedProcessAndIsNotRepeated` and `EvidenceRelayTest.theFirstVerificationHasATimeoutInTheSharedProcess`.

**Tests.** `InventedServiceTest`, `EvidenceRelayTest.verificationThatNeverReturnsDoesNotBlockOtherDomainsEvidence`, which asserted the suspension before, and `ServiceProcessTest.aCallThatDoesNotReturnEndsWithItsDisposableProcessAndSparesTheSharedOne`. No test runs a hanging jar through a whole cluster.

**Cost.** With a service version above about 3 KiB, evidence covers fewer heights, so a dispute takes more steps.
