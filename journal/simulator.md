# The simulator

## Problem

The invariants have to hold under combinations of faults that no directed test lists, and the checks must not
need hooks in production code.

## Decisions

**A module, not a test-jar.** The simulated runtime is `cordon-fixtures`, because a test-jar does not resolve in a
reactor build that stops before `package`. The initial design put the simulator in `cordon-testkit`; it is separate so
that it does not depend on the CLI.

**Checks inside the step.** A pass over all hosts after every event would cost far more than the event. Each check runs
where its subject changes: in a decorator of `LogApplication`, in a network filter, or after an event of that host.
Only table sizes (every second) and recovery (every 250 ms) are sampled.

**Check the cause, not the damage.** A vote for a batch that is not durable loses data only if q voters crash within the
same fsync. The simulator instead looks, when the vote is sent, whether the batch is in the part of the store that
survives a crash. The first seed finds the planted bug.

**The oracle shares little with the product.** The replay uses a hash map, and the checks compute q themselves: a
planted bug in `Quorums` would otherwise patch the check too. The reference cluster state does use the production
state machine, so its rules (order quorum, views, capacity, purgatory) are checked separately from its output.

**A random subset of the fault kinds per seed.** With all kinds enabled, nearly every run would be one long stall.

**Cost.** Rounds of 30 to 150 ms instead of 20, short purgatory, a checksum instead of Ed25519, and 40 domains in only
0.4% of the seeds. The first version ended its faults after 5 to 20 s, which truncated most faults that were long
enough to cause a replacement; it is now 5 to 40 s. A profile of 700 samples is flat, so nothing was tuned: consensus 29%,
cluster state 19%, replica 15%, simulated runtime 13%, checks 9%, node 8%. No method has more than 4%.

**`wrong-reply` forges messages and does not use a lying service.** A swapped-in process replays its stored batches. With a
lying service it would reach a root that differs from the certified checkpoint, and colluders that start at different
heights would have different deduplication tables and so different headers. Neither was tried; forging on the way out
avoids both.

**Planted bugs by class loading.** `java.lang.classfile` alters one method, and a patch without a target fails the test.
On the general scenarios, "vote before catch-up" first showed at seed 40, after 46 s, because catching up takes
milliseconds unless a host is slow or cut off. The test uses a small cluster with frequent faults, where it showed at
seed 5, and runs the same seed without the patch as a control.

## Bugs found

Seeds are omitted: any change to the code changes every run.

| symptom | rate | cause | fix |
|---|---|---|---|
| A correct domain signed twin blocks with no lost disk | 1 in 2,000 | A successor took over a proposal of the next epoch, which its followers chose. Its own log was still in the old epoch, where it took the domain's last round for 0. | No blocks until the log reaches the proposal's epoch |
| The log stalled for ever | 1 in 300 | A successor 30 rounds behind signed the block that it took over. Its own DAG dropped it as too far ahead, so it was never announced, and the other domains needed it. | Publish the chosen proposal again until it is in the DAG |
| A host added by the operators crashed at start | 75 in 800, once added hosts were simulated | The feed and the replica set looked the host and its domain up in the genesis membership | Unknown domains have no hosts; unknown hosts skip the capacity check |

## Wrong guesses in the checks

The first recovery check expected full groups whenever enough domains ran. With a capacity of one replica per host, a
domain with one host down has no room, and two seeds of 300 failed. The promise needs a spare domain, so the check now
counts capacity. When all hosts run, capacity always suffices and the check is unchanged.

## Large runs

| commit | seeds | machines | result |
|---|---|---|---|
| Shortly after `276978b` | 1 to 6,000 | 30 of 8 cores, 28 to 73 s each | One `PROGRESS` failure |
| `014fe72` | 1 to 10,000 | 30 of 8 cores, 2 to 10 seeds a second each | All passed |
| `165a129` | 1 to 10,000 | 2 of 8 cores, 553 and 639 s | Three `PROGRESS` failures, from [a wrong check](changed-tests.md#changed-scenarios-and-checks) |
| `bd08d10` | 1 to 10,000 | One of 32 cores, 491 s | All passed |
| `004ac2e` | 1 to 2,000 | The same, 141 s | All passed |

At 2d8cf90 the planted bugs showed at seeds 1 (group quorum, missing fsync), 6 (consensus quorum) and 93 (vote before catch-up) of 200.

The first run's failure (seed 680) was `covert-fork` in a group of 3, whose quorum needs the hostile member. It lied from its first header,
which stops the object for the 20 s of a dispute, and its domain's next host joined and did the same. That build lacked the rule
that skips such a domain: [the seed passes from that commit on](late-members.md#simulator-seed-680).
