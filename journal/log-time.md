# Log time under wrong clocks

## Problem

Log time was the running maximum of the median of the validators' wall clocks. With two of four clocks 8 hours ahead for 5 s, log time
jumped and then stood still for 8 hours: hosts saw no advancing commit, and clients' deadlines had all passed. A larger step would have
deleted every record. A client or gateway whose clock was wrong by more than a few seconds got no answer.

## Options

Only the last was built; the others were rejected by argument.

| option | fault |
|---|---|
| A lower quantile than the median | One shared time server moves all clocks |
| Cap each commit's increment | Log time runs fast for as long as the clocks are wrong, and stands still afterwards. Every stall leaves it behind. |
| Let log time go back | Deleted records do not return, and deduplication entries that expired would admit a second execution |
| Read the wall clock once, at the start | A reboot with a wrong hardware clock is the common case |
| Timestamps from the monotonic clock, with bounded steps and slew | Long downtime needs an operator |

The choice changes no rule of consensus: log time is still the median, and `LogClock` only decides what a correct validator writes.

A restart after 8 hours with right clocks and a restart after 3 s with clocks 8 hours ahead give every host the same inputs. One of the two
must be handled wrongly. Log time that is behind can be corrected, and a deleted record cannot, so the cluster assumes wrong clocks and
operators sign `confirm_time`. The limit of 15 minutes is a judgement, not a measurement: it should cover a reboot of all machines.

The first version served meanwhile, and so approved prescriptions that had expired during the downtime. The options were:

| option | verdict |
|---|---|
| Give the service an upper bound on the time | A prescription registered meanwhile would expire early, and a refill would be allowed early |
| Each host refuses if its own clock is ahead | One wrong clock makes a member late, and a hostile proposer ignores the rule |
| Refuse whenever most clocks are ahead | One wrong time server stops a running cluster, whose monotonic clocks show the step |
| The log orders nothing while f + 1 domains report a lag that no observed step explains | Chosen. Q running domains include f + 1 correct ones. |

A draft trusted log time for good once the wall clock had agreed with it. Hosts that restart at once and then wait hours for a quorum would never have
reported, so the detector keeps the agreed offset to the monotonic clock.

A restart of all hosts must remain a gap in log time, because the gap starts the grace period. Without a plausible wall clock, a validator
therefore starts one suspicion timeout after the last commit.

## Clients

Once log time can differ from real time, a client's own clock is the wrong reference even when it is right. A certified state gives only a
lower bound, and cannot tell a stalled log from a local clock that is ahead. So a standby adds its uncertified estimate of the state's age, and the
client takes the median of 2f + 1 domains when the first answer disagrees with its clock. With a right clock this adds no query.
A request is signed only after the first answer, since the signature covers the deadline.

## Other uses of the wall clock

- Backup and evidence queries expired by the host's wall clock. They now expire in log time.
- `backup` compared its machine's clock with log time, so with a clock that was behind it could omit confirmed writes (by reading).
- A restored cluster started at the hosts' clocks. Its genesis file now bounds the first log time on both sides.
- Ballots use the wall clock only as a floor, and a rejection carries the higher ballot. They are unchanged.
