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
