# Requests execute at the log time of a stall's start

**Found by** a model, testing. Three or four of seven managers were killed and restarted under load from two gateways. After five of seven such restarts, the largest
difference between a request's send time and its receipt's `log_time_ms` was 4.5 to 5.9 s. It was at most 1.3 s with pauses, and 16 ms without a fault or after a restart of all managers.
The probes were reads. Expiries and refill intervals use the same time.

**Cause,** by reading. The first commits after a stall have the median timestamp of blocks from before it, and can order votes of newer blocks. `FeedMonitor` measures a commit's age from its arrival,
so a restarted host takes an old commit for a recent one, and admits requests. Clients stop sending once their state is older than `view_window_ms`, which bounds the difference. Downtimes of 14 and 30 s did not increase it.

**First fix.** After its start or a stall, a host refuses requests until it has seen log time advance 8 times at a live rate, unless log time is within 2 s of its wall clock
(`FeedMonitor.isResuming`). No rule of the log changes. A stall must last 8 rounds as well as 2 s, so a log that is merely slow does not restart the wait.

**Rejected,** by reading. Ordering no batch in such a commit changes the rules of the log. The wall clock alone would let wrong clocks refuse requests permanently.
A count of commits is used up by the replay after a restart. The samples alone would add at least 0.8 s to every recovery.

**Failed attempt.** With a fixed 2 s, `ParameterLimitsTest.anIdleHostStaysReadyWithLongIdleRounds` failed. With idle rounds of 2 s, log time always trails by more, so every start waited for 8 samples.
The limit is now at least 8 idle rounds, like that of readiness. That run's assertion saw a commit age of 16,068 ms in the idle log, which refusals alone do not explain.

**Cost and limit.** By reading, service resumes up to four rounds later with correct clocks, and 8 samples later with wrong ones. A wall clock that is behind by about the stall's length agrees with the old commits,
so that host admits requests early. Their log time is then still within 2 s of its wall clock at admission.
One of three tried pairs of hosts showed it (`twoHostsWithClocksBehindAdmitNoRequestAtAnOldLogTime`).

**Test.** Without the fix, `LogResumptionTest.aRequestSentDuringAStallExecutesAtACurrentLogTime` failed with a difference of 6,278 ms, and `hostsWithWrongWallClocksServeAtACurrentLogTimeAfterAStall` with 6,201 ms.
The second also fails if only the wall clock ends the wait. With the fix, the largest differences in the finder's five restarts were 1,752, 1,371, 1,342, 48 and 15 ms: hosts still admit requests in a stall's first 2 s.
Simulator seeds 1 to 200 pass.

## A rule of the log replaces it

The first fix relied on the proposer, which may be hostile or have a wrong clock. From protocol version 4, `DeferredVotes` holds the votes of a block whose timestamp is over 1 s ahead of log time. `isResuming` is deleted,
and all three tests pass unchanged.

**Argument.** A correct voter with a right clock puts its vote in a block whose timestamp t is after the request was sent. The vote counts at a log time of at least t - 1 s, or three commits later.
An anchor of round r has Q votes in r + 1, so every block of r + 2 descends from it, and was created after t. The third commit has a round of at least r + 3, and so the median of such blocks.

| rejected, by reading | why |
|---|---|
| Delay the whole batch if any of its votes is ahead | One hostile voter could add three commits to every batch |
| Drop such votes, which senders repeat | A correct domain whose clock leads by 1 to 4 s would never vote |
| The validator holds votes while its last applied commit is old, which needs no replicated state | That commit is about four rounds behind, not one, so every vote would wait once rounds take 250 ms |

**Cost.** A domain can keep four blocks of votes in the cluster state. A batch that is proposed at an old log time can expire, and is proposed again.
