# `change prepare` wrote changes that later steps refused

**Found by** a model, testing real processes.

| how it showed | cause | fix |
|---|---|---|
| The log refused the removal of a domain that a growing group needed | `prepare` took the view's size for the configured one | Validators report the configured size, and f + 1 must agree |
| `sign` refused `set_replicas` for 4,096 objects | The JSON file had the size limit of a binary message | The limit is 32 times that of a change |
| `add_host` accepted equal `port` and `http_port` | They were compared only with other hosts' ports | `add_host` and `move_host` refuse it |

**Cost.** A field in `HostStatus`. The size is not certified, but the log makes the check itself.

**Test.** `ChangeInputsTest.theFileOfTheLargestChangeIsReadable` and `ChangeReaderTest.aHostNeedsTwoDifferentPorts` failed without their fixes. For the first row,
`HostRemovalTest.aGroupThatCannotGrowReportsItsTargetCount` failed when validators did not report growing groups, and `ChangeInputsTest.aGroupTransitionCountsIfMoreThanFDomainsReportIt`
when `GroupTransitions` returned the view's size (4, not 5). The finder's script for that row exits 0.
