# Do the regression tests fail without their fixes?

Release 0.1.0 (e8d1dc4) had 29 known faults. Most of their tests were written with the fix, and had never failed. Few compile against the
release, so each fix was taken out of a copy of the 0.2.0 code, and the test was run once. *Also on 0.1.0* means that the
case's steps were run against that build too, and showed the fault.

| case | test | how it was seen to fail |
|---|---|---|
| Another cluster's data directory | `DataDirectoryTest.storeOfAnotherOwner…` | Without `checkOwner`, the store opens. Also on 0.1.0. |
| Five of seven disks are rolled back | `RollbackTest.intactHostsHalt…` | Without the comparisons of timelines and order hashes, the intact hosts do not halt. Also on 0.1.0. |
| The only spare loses its disk | replica `RestartTest.erasedSpareResigns…` | Without reconciliation at each tick, it does not resign. One run on 0.1.0 failed 1,733 of 4,000 requests, but its groups refilled. |
| A service lacks a class, or throws an `Error` | `ServiceFaultTest.aFailingServiceStops…`, `ServiceCheckTest.aFailureIsNamed…` | With the error rethrown, a host crashes, and the missing class stops the object. Also on 0.1.0. |
| A clock step | `ClockFaultTest.aStepWhileRunning…` | With wall times in blocks, log time jumps. Also on 0.1.0. |
| `add_domain` beside a dead domain | `OperatorChangesTest.addingADomainWhile…` | Without `validateLogQuorum`, it is applied. Also on 0.1.0. |
| Repeated short partitions | `EligibilityTest.repeatedShortPartitions…` | Without `releaseEarly`, the group loses its quorum |
| Withholding and pauses | Scenario `pauses-under-attack` (new), `OverloadTest.lightLoadThatWaits…`, `AdmissionWindowTest.callsOfStalledBatches…` | On 0.1.0, 736 of 9,000 requests fail for overload. The two tests fail on the parents of 00363b3 and 83d7866. |
| One client far above capacity | `SigningQueueTest.underOverloadGoodput…` (new) | Without `isOverloaded`, 21,436 requests time out, and goodput is 57% of capacity |
| A throttled link | `HostTransportTest.linkThatIsThrottled…`, `messagesThatAFailedDial…` | With `TCP_USER_TIMEOUT`, the message never arrives. Without the count, the metric is 0. |
| Builds with different rules | `HistoryConflictTest.hostWhoseStateDiverges…`, `OperatorChangesTest.onlyTheNextProtocolVersion…`, `GoldenReplayTest` | Without either check, the host continues. A changed checkpoint rule changes the digest. |
| A repeated claim with another quantity | `PrescriptionServiceTest.aRepeatedClaimWith…` | Without the comparison, it is `APPROVED` |
| An unknown field; an edited response | `PrescriptionCodecTest.namesAFieldThat…`, `ReleasedFilesTest.receiptsVerify…` | With the field ignored, it is `REGISTERED`. With the file's request printed, the unsigned field appears. |
| `LC_ALL=C`; overlong UTF-8 | `OfflineCommandsTest.anArgumentThatTheLocale…`, `GatewayTest.anotherHostMalformed…` | Without the check, the argument is accepted. With a lenient decoder, the gateway answers 200. |
| A raised retention | `PrescriptionServiceTest.aRaisedRetention…` (new), `ExpiryHorizonTest` | With the retention fixed at the write, the record is `NOT_FOUND` |
| Import lines that lose their meaning | `RecordImporterTest.aLineThatWouldNot…` | Without the three checks, or only that of retention, the import succeeds. Also on 0.1.0. |
| `request --receipt` | `OfflineCommandsTest.requestIsNotSent…`, `LocalClusterIT` | Without the check, an existing file is accepted. With `Files.write`, the mode is 0644. |
| A restore with retired keys | `ReleasedFilesTest.aSpecWithRetiredKeys…` | Without the two checks, the restore succeeds |
| A weak public key | `OfflineCommandsTest.aWeakOrPrivateKey…` | Without the check, the spec is accepted |
| An R of small order | `Ed25519Test.agreesWithTheSharedVectors` | Without the check of R, the signature verifies |
| The gateway's token and `Host` | `GatewayTest.onLoopbackAToken…`, `anotherHostMalformed…` | Without either check, the request passes |
| A writable configuration | `ReleaseIT.systemdAcceptsTheUnit…` | Its pattern, applied to the unit of 0.1.0, finds `StateDirectory=cordon`. No write was attempted under systemd. |
| Extra series in alerts | `packaging/alerts-test.yml` | With the rules of 0.1.0, one domain raises an alert and hides another |
| Health checks | `StatusReportTest.aFullViewWith…`, `FailureCaseTest.memberOfAnObject…`, `MonitoringServerTest`, `GatewayTest.idleConnections…` | Without each check, no problem is reported and `cordon_ready` stays 1. With the newest connection closed, idle ones block a request. |
| A revoked key | `LocalClusterIT` | Without `explainRejection`, it is 504 with `may_have_executed` |
| A service throws | `ServiceCheckTest.aServiceThatThrows…`, `OperationsIT.anObjectWithAFailedService…` | With failures ignored, the exit code is 0. Without the log call, no log names the class. |
| A stalling spare in an audit | `HistoryAuditorTest.anOnlySpareThat…` | Without the distinction, it is a violation of P4 |
| Names with several or loopback addresses | `ConnectAttemptsTest`, `ListenAddressesTest` | With only the first address, the dial fails and the listener is not on all interfaces |
| `null`; a key store without a key; an unusable temporary directory | `OfflineCommandsTest.aNullOrUnexpanded…`, `anUnusableTemporary…`, `GatewayTest.aKeyStoreWithout…` | Without the checks, two are accepted and one is a stack trace |

## Tests that were too weak

- The version test passed without the check at each commit, because its driver also restores snapshots, which have their own check.
- The golden replay had no idle object, so a changed rule for those left its digest unchanged.
- The gateway's token test sent an empty token, but never omitted the header.
- No test raised the prescription service's retention, or read the log of a failed service.

`pauses-under-attack` first required that no request fails. At 65df8dd9, 59 of 9,000 timed out in the attack's first 3 s, all in groups whose quorum needs
a hostile member. The condition is now the case's own, no failure for overload, with the 15 s that such groups are allowed. A simulated version
failed no request even with CPU costs multiplied by four. It took 30 s or more and was dropped.

## Limits that remain

| limit | why it cannot be removed |
|---|---|
| Wrong clocks in more than f domains move log time up to 15 minutes ahead, or hide a downtime | Hosts get the same inputs as after a real downtime, or none. A limit of 0 would need operators' signatures after every power loss. |
| A service that differs on few hosts gets those excluded | They sign the same bytes as a liar would, so sparing them spares liars. The locale, time zone and `Math` are now fixed, and files and sockets refused. Mutable fields, identity hashes and system properties cannot be refused without refusing most libraries. |
| A claim of 0.1.0 can be repeated with another quantity, up to `quantity_per_fill` | The quantity was never stored. Refusing every repeat would deny correct retries, and change the answers across the upgrade. |
| A crash of a gateway ends its audits | Members keep a height for 15 s, which a crash can outlast even if every receipt were synced to disk first. It matters only for a captured group. |
| A correct host that is down or late for longer than the timeouts enters purgatory | It looks like a hostile one, and no result is wrong. In 16 simulated power losses, with starts up to 15 s apart and CPU costs multiplied by up to 8, no host was sanctioned. Real machines were not tried again. |
| A captured group can sign a wrong receipt | It holds every key behind the receipt. Only a quorum above f prevents it. |
| A rollback of more than f domains loses writes | Nothing distinguishes it from a power loss |
| Evidence shows request data to every domain | An exclusion needs f + 1 domains to execute the request again. The accused already has that data. |
| Backups are not encrypted | They are owner-only, like the data directories, and a default key would have to be stored beside them |
| Monitoring is not authenticated | It has no request data, which `ReleaseIT` checks on the status pages and the metrics |
