# Rotating proposers, and admission under attack

## Problem

These figures are from 400 one-core machines at d5710d06, with 20 shards of 28 copies and 10 million prescriptions.

| median host, percent busy | 20,000 requests/s | 49,000 |
|---|---|---|
| A member that proposes | 54, for 217 requests and 10 batches a second | 78, for 328 and 10 |
| Another holder | 32 | 49 |

So proposing was a fifth of all work, and all of it fell on the members, five of which every receipt needs. A shard had five to seven
proposers. Each sent a batch every third round, so a request waited 46 ms for its batch.

Under `mixed`, 1.16% of the requests failed, most of them with `OVERLOADED` as their last answer.

## The model

All further figures are single simulated runs, with the [processor model](simulator-cpu-model.md) and some additions: a service call
costs 160 to 400 µs times a host's factor of 1 to 2.5, a proposer pays up to 300 µs more for a request, and dedicated validators are slowed
until rounds take 33 ms. Six or twelve client cores send open-loop load. Before any change, it gave a median of 180 to 200 ms, of which the
order took 110 and the wait for a batch about 50.

## Options for the wait

| option | verdict |
|---|---|
| A batch from each proposer in every round | Measured [earlier](shards.md#wrong-guesses-about-mixed): the votes lengthen the rounds, and nothing is gained |
| One fixed proposer, the fastest holder | Not built. It would need most of a core at 1,000 requests/s, and a hostile host could win every shard by claiming to be idle. |
| Members forward requests to the round's proposer | Not built: a further hop and message for each request |
| **Clients give each slot of time to one proposer** | The proposers keep their average of a batch in three rounds, and spend it in bursts. Clients that disagree therefore cost a bounded number of batches. |

The slots' clock is the log time of receipts, because load machines' clocks have been [145 ms apart](bugs/load-clocks-drift.md).

| change | median, ms | batches a second | conditions |
|---|---|---|---|
| None | 176 | 71 | 13 domains, two shards, 2,000 requests/s |
| Rotation among the members, in slots of 128 ms | 139 | 77 | The same |
| Slots of 64; 128; 256 ms | 153; 152; 152 | 90; 74; 68 | 16 domains, two shards, 2,500 requests/s |

Longer slots cost fewer batches, but a slot of 128 requests would keep a median real host 77% busy. A slot had at most 100 at first; see [below](#on-400-machines).

## Options for the load

One shard in 22 domains, whose load rises by 150 requests/s each second. The table has the median and the p99 in ms.

| proposers | 1,000/s | 2,300/s | 2,900/s | 3,300/s | failed |
|---|---|---|---|---|---|
| Fixed members | 200; 263 | 235; 556 | 390; 4,329 | 615; 3,227 | 123 |
| Members rotate, weighted by the cube of their idle time | 171; 266 | 229; 414 | 523; 1,465 | 737; 1,742 | 0 |
| **Learners too, unless their host has a member of another shard** | 160; 237 | 183; 243 | 279; 525 | 427; 674 | 0 |

The second and third rows include the changes of admission below.

- **A wrong guess.** With twelve clients a shard had 60 batches a second where 43 were expected, and I blamed disagreement about the slots' length. Fixed slots changed
  nothing. Two clients had never started to rotate: they estimated the shard's rate from their own batches, which were small because they were alone in them.
  Proposers now report the rate, and there are 44.
- Cumulative weights moved every boundary when one report changed, so the choice is by rendezvous hashing.
- With endorsers, each of the rotating proposers waited for the missing holders and built proofs by itself: 19.8 KB a request in `BridgeCostTest`, above its bound of 16. Such a shard does not rotate.
- Rotation and a short queue do not combine: the queue has refused its calls before credits return. A shedding shard's requests are spread over 14 hosts.

## Admission

16 domains, of which five run `mixed`, beside other work that takes 25% of each correct host. Two seeds failed 566 and 1,160 of 36,000 requests. Counting the refusals
and waits by cause showed three mistakes. They were corrected together, with rotation among the members, and the same seeds then failed 1 and 0.

| mistake | correction |
|---|---|
| The requests that left hostile proposers looked like a surge at the correct ones | A surge is measured against the proven rate, which includes half of the other proposers' |
| The small window's target was below the wait for the order, so it shrank for as long as the log was slow | The target is at least that wait plus 300 ms |
| A flooded host refused every hedge, so requests stayed with hostile proposers | A hedge to the current slot's host is an ordinary request |

The first form of the last rule was on the host: any copy that had just returned a receipt accepted hedges. Five cases of `OverloadTest` failed, because one probe made a
saturated member a further proposer.

In a step to twice the capacity, fast proposers admitted requests until slower holders were 3 s behind, and 4,257 requests timed out in queues. A busy proposer now uses the small window
when f + 2 domains sign 300 ms late, which f hostile ones cannot cause among 2f + 2 copies. Then 25 did.

`OverloadLimitsTest.aStepInTheDelayOfAClientsLinkFailsNoRequest` now passes, but one of three other seeds fails it, so that issue stays open.

## Mistakes of the first rotation

A model found these by writing `RotationRetryTest` against the first commit.

| case | result | correction |
|---|---|---|
| Four members feign an overload, and a flood leaves no host idle | 3,470 of 6,000 requests failed, because every failover needed an idle host | A refusing host loses its slots, and a quick refusal leads to the next host of the slot |
| A client's last request goes to a silent host | It was never hedged, because no later request overtook it | Hedges wait only while new requests are being sent |
| Two members drop 30% of their requests | A p99 of 2.2 s, because large batches earn little hedge budget | A request that is overtaken by a whole hedge delay counts as lost, and each failure halves a host's share |
| Three members are silent, at a latency of 1.5 s | 102 of 6,000 failed, because the only hedge that fits the timeout went to another silent one | A repeat goes to a host that has answered a later request. Doing so only from an age of 1 s left a p99 of 1,250 ms with four silent members, against the test's 1,200. |
| Five hostile hosts of twelve report no load | They got most slots | The weights are capped at their median, not at the top third. A ramp's latencies hardly changed. |

Several liars kept a shard's hosts busy for 6 s after their exclusion, because every queued proof replayed a checkpoint interval. A proof that is no longer needed is now dropped.

## On 400 machines

One trial each, with 10 million prescriptions. The second build has the first rotation, and other changes of the log, the copy and the network.

| | d5710d06 | with 3abd337c |
|---|---|---|
| Median latency without a fault, ms | 216 | 181 |
| The median proposer, percent busy | 54 | 41 |
| Batches that a host executes each second | 96 | 124 |
| Failed under `mixed` | 0.49% | 0.049%, nearly all without a refusal for overload |

Each end of a slot added a whole batch where the model had half of one, probably because clients' clocks and packets overlap by about 15 ms. So a slot now has up to 160 requests, and
lasts 128 ms up to 1,250 requests/s.

The main job then failed no request, at a median of 194 ms and a p99 of 489. A ramp failed none up to 60,000 requests/s, where the earlier build failed from 45,000. At that rate a host executed 190
batches a second, and the median proposer was 77% busy. At 70,000, 19,012 of the 130,231 failures were refusals by the twelve load machines' own clients.

A later build, 265b8211, ran with 100 million prescriptions and the longer slots. A host executed 94 batches a second. The median before the faults was 181 ms, and the p99 about 485.
**`mixed` failed 0.81%,** mostly as timeouts without a refusal, in two hot shards that hostile members blocked while their learners lagged.

In that build each host proposed a quarter, a half, three quarters or a whole round before its submission. The median waits for the order were 130, 126, 136 and 130 ms, so the lead stays at half a round.

## High rates

One simulated shard in 13 domains gets 3,600 requests/s from the start, and 5,500 after 14 s.

| change | failed | batches a second | median and p99 at 4,300/s, ms |
|---|---|---|---|
| None | 11,599 | 65 to 130 | |
| Rotation starts at once at 1,000/s, and also while members refuse requests | 0 | 86 | 222; 398 |
| Slots of at least 32 ms, not 16 | 0 | 62 | 296; 496 |
| Above 70% busy, a batch collects requests for 40 ms | 0 | 51 | 340; 551 |

Without the first change, the one initial proposer was saturated before its rate was reported. Clients then saturated one member after another, saw a quorum of refusals, and never spread, on hosts that were half idle.

**The last two have no gain in the model,** which charges a batch only its messages; at 5,500/s their medians were 429 and 415 ms against 553. They are kept because on machines a batch also costs a Merkle update
on every copy, 28 votes on every standby, and a packet and signatures in every client.

## Hosts that attract the slots

Another model attacked the rotation with 13 hostile holders of 28 (`attack --first-seed 2 --domains 40 --hostile-learners-first --rate 700 --cpu-slowdown 3`). They claim to be idle, and
then delay requests ever more (`attract-requests`, two members), or all ignore the same third (`drop-requests`, three members). Its median without the attack was 235 ms.

| change | median under `attract-requests`, ms | failed of 20,428 under `drop-requests` |
|---|---|---|
| None | 846 | 167 |
| A share falls with the 12th power above 1.5 times the fastest third's latency, and a third attempt goes to any host | 672 | 5 |
| **And a host without a measured latency has the full weight** | 651 | 7 |
| The same with a step to 1/100,000 in place of the power | 587 | 0 |

**Neither attack is fully countered.** The step was not chosen: a ramp beyond the capacity failed 2,204 requests with it and 1,698 with the power, in one run each. Without either it failed 1,256, and with the second row 711,
so these differences may be noise. None of the three has run on machines.

## Not built

| idea | reason |
|---|---|
| Only the needed holders send headers | It saves 11 of a batch's 54 messages, about 2% of the hosts' work by the counts above. A receipt would wait for the 15th of 17 holders in place of the 15th of 28, and the others' lies would show only at checkpoints. Proposers already verify only the signatures that a receipt needs. |
| Larger steps for the holders that are not needed | Witnesses judge members against the learners' votes, and an attack needs all 15 correct holders at once |
| Moving the hottest copyset's second shard | Every replica host has two shards, so only standbys have room. Moves run in one domain at a time, which is 28 transfers of 1.5 GB in sequence. |
