# Clocks that resumed from the shutdown hid a downtime

**Found by** a model, testing. Four managers restarted with clocks that agreed with the last commit, and were then corrected by a day. A prescription that had expired 23 hours earlier was approved.

**Cause.** `DowntimeDetector` ignored every step after the first agreement.

**Fix.** On a host that recovers a commit from its disk, a step still counts for 15 minutes. That reuses the largest accepted step; the delays of NTP were not measured. Without any end, one wrong step would stop a cluster months after its restart.

**Tests.** `ClockFaultTest.clocksThatResumeFromTheShutdownHideNoLongDowntimeAfterTheirCorrection` fails without the fix. `aStepLongAfterARestartFailsNoRequest` covers the end.

**Cost.** If most domains have just restarted, a wrong step of over 15 minutes in them stops requests until it is undone.

## Short corrections

Log time only slewed toward a correction of up to 15 minutes. A downtime of 10 minutes with stopped clocks gives hosts the same inputs as a wrong step of 10 minutes after a restart.
Ignoring the step approves expired prescriptions in the first run, and following it deletes valid ones in the second. Only a refusal is right in both.

So in those 15 minutes, a forward step of over 5 s now makes log time unconfirmed too. A confirmation also steps the clocks if log time has already passed its time, because signing can outlast such a downtime.
`clocksThatResumeFromTheShutdownHideNoShortDowntimeAfterTheirCorrection` had required the step without a confirmation; it now requires the refusal first. It and `aConfirmationThatIsOlderThanTheDowntimeStillStepsLogTime` fail without the fix.
The simulator's operators now confirm the time if the log began over 5 s behind, not 15 minutes.

**Cost.** Machines without a hardware clock need `confirm_time` after any power loss, unless the managers start after NTP.

## Why it stays

Until the correction, the hosts have exactly the inputs of a restart without downtime, after which they must serve. No rule can prevent wrong answers then; `clocksThatResumeFromTheShutdownHideNoDowntimeBeforeTheirCorrection` is an expected failure.
A correction over 15 minutes after the restart is still ignored. Counting it would let any wrong step stop a cluster that has ever restarted.
That was tried: without an end to the period, `aStepLongAfterARestartFailsNoRequest` got no receipt. Hosts have the same inputs in that test and after a late correction, so a rule serves in both or in neither.

The case moved from the known issues to the threat model, for three reasons:

- It needs wrong clocks in more than f domains, hostile ones included. Log time is the median of at least 2f + 1 timestamps, so with at most f wrong ones it lies between two right clocks.
  A crash, pause, restart or partition makes no clock wrong.
- No rule prevents it, as shown above.
- The documented installation no longer reaches it. `cordon.service` requires `cordon-time-sync.service`, which waits until the kernel's clock is synchronized. What remains is an operator who overrides that wait
  or uses another supervisor, or wrong NTP sources in more than f domains.

## The unit did not wait for NTP

`After=time-sync.target` waits only if a wait service is enabled, and by default none is. So the documented installation had this bug after any power loss of machines without a hardware clock.

| option | verdict |
|---|---|
| Want `systemd-time-wait-sync.service` | Its manual calls it unreliable with any client but `systemd-timesyncd`, and it is skipped in containers |
| An installation step that enables the client's own wait service | Omitting it goes unnoticed |
| `ExecStartPre` that asks `timedatectl` | A manager that crashes during a long outage of NTP would not restart |
| `cordon-time-sync.service`, which asks `timedatectl` once a boot | Chosen. The answer is the kernel's, so it holds for every client. |

The wait has no timeout, and an error of `timedatectl` counts as unsynchronized. The cost is that a host that boots without NTP needs an operator.
`ReleaseIT` checks systemd's job list and the script against a mock. No real boot was tested.

## Review

By a model that wrote neither the code nor the proof. **Agreed.** Log time is the median of an anchor's parents, so the case needs more than f wrong clocks, and no stated fault makes a correct clock wrong.
The history also stays sequential, so P1 holds. Hostile domains count: beside f of them, one correct domain with a stopped clock can suffice. The unit's dependency was checked by reading only.

## Other supervisors

A model that read this file noted that only the systemd unit waited. The manager now waits too (`ClockSynchronization`), by the criterion of `timedatectl`: the kernel's `maxerror` is below 16 s.

| option | verdict |
|---|---|
| Always wait | Development machines and containers without NTP would never start |
| An option that enables the wait | Omitting it goes unnoticed |
| Wait after a boot, if this data directory has seen a synchronized clock | Chosen. A restart during an outage of NTP does not wait, as under the unit. |
| Clients reject a receipt whose log time is far behind their clock | The fill is approved and stored by then, and clients are promised to work with any clock |

`ManagerProcessIT.aHostThatHadNtpWaitsForItAfterABoot` runs a real manager, with `strace` supplying the kernel's answer, and fails without the fix. `ClockSynchronizationTest` covers the rule. No real boot was tested.
The cost is that such a host needs an operator if it boots while NTP is unreachable. The unit denies `adjtimex`, so there only its own wait applies.

**What remains** is a host outside the unit that has never seen a synchronized clock with this data directory, or cannot ask the kernel. The simulator's hosts are of that kind, so its test stays an expected failure.
Take run A, in which all such hosts restart after 10 s, and run B, in which they restart after 10 minutes and 10 s with clocks that lost 10 minutes. Disks, wall clocks, monotonic clocks and the kernel's status are equal,
and so are the clients' messages if the clients of A have fast clocks, which they may. The hosts must serve in A, so they serve in B.

## Review of "Other supervisors"

By another model, from reading. **Accepted:** a host without any source of time cannot tell the runs apart, and no stated fault stops a clock.
Only a refusal after every boot without NTP would be right in both, which is the rejected "always wait". Two more hosts do not wait. One has an emptied or restored data directory, which has lost `clock-synchronized`.
The other is a suspended machine whose clock stood still: it keeps its boot id, and its manager does not start again.

## Hosts without NTP now wait too

The argument above assumes that the hosts must serve in run A. They need not, if the machine has rebooted: a restart may cost time, but not a right answer.
"Always wait" was rejected because development machines would never start, but a first start has no downtime to hide. So the manager now records every boot in which it runs,
and waits in a later one until NTP has set the clock or an operator has verified it. A denied `adjtimex` counts as unsynchronized, where it used to end the wait.
`ClockSynchronizationTest.aHostThatNeverHadNtpWaitsAfterARebootUntilItsClockIsVerified` replaces the test that required the start. The known issue is closed.

**Cost.** A host without NTP needs an operator after each reboot.

**What remains** is in the threat model, as wrong clocks in more than f domains: machines that are suspended with stopped clocks, which keep their boot id and see no change in any input; data directories
that are new, or that no manager of this release has used yet; and an operator who verifies a wrong clock. The simulator has no boots, so its expected failure now stands for those cases.
