# A log whose work is constant

## Problem

At 40be32fa, on 400 one-core machines, a round took 31 ms and a request waited 134 ms for its order. Under `mixed` the log fell to
8 rounds a second for 10 s, and stayed at 17, although the median validator was only 63% busy.

## Questions for 400 machines

1. What does a round cost a validator, with and without `mixed`, and what sets the interval: its processor, or timeouts?
2. Why are correct domains demoted?
3. Why does the last replacement under `silent` take 14 s, and what saturates first in a ramp?

## What the profiles showed

These are three trials of d5710d06 with 10 million prescriptions: `mixed`, `silent` and a ramp. Shares are percent of the median validator's core.

| | no fault | `mixed`, first 6 s | `mixed`, from 16 s on |
|---|---|---|---|
| Rounds a second; the interval in ms | 30; 30 | 10; 102 | 17; 48 |
| Applying commits | 5.0 | 7.6 | 8.6 |
| Verifying blocks | 5.7 | 1.2 | 2.3 |
| The rest of the event loop | 18 | 21 | 19 |
| Compilers | 2 | 15 | 4 |
| The tunnel and interrupts | 17 | 17 | 19 |
| Idle | 41 | 21 | 31 |

- **Pacing sets the interval under attack, not timeouts.** The network costs as much with a third of the rounds, because 240 hostile connections keep
  sending packets that nobody reads. Even a follower, which read 150 messages a second, spent a fifth of its core on them.
- **Without a fault, pauses do.** Each validator collected once a second, for 20 ms, and 33 anchors share 30 rounds. So most rounds waited
  for one, and lasted 30 ms at an interval of 25 to 27. That also demotes correct domains: 7 of 40.
- A request's 216 ms were 46 for its bundle, 45 from the proposal to a block, 87 to the commit, 3 for the feed, 11 for execution, 11 for headers and 12 in the client.

## Changes

| change | measure | before | after |
|---|---|---|---|
| Committed vertices drop their tallies, and archived blocks share reused arrays | `CollectorBenchmark standby`: growth of the old generation | 3.0 MB/s | 1.25 MB/s |
| | Its pauses, on the development machine | 4 ms, or 10 with a new region | 3 ms |
| The five blocks of an epoch change are not paced | `EpochTest`: the gap between commits, at rounds of 20 ms | 99 ms | Under 40 ms |
| Demotions outlast an epoch | Not measured by itself | | |
| A cluster of seven domains has rounds of 8 ms, not 20 | Median at 100 requests/s, one run each on one machine | 72 ms, on a busy machine | 39 ms, on an idle one |

The first touch of a 2 MB region costs a pause 6 ms on these virtual machines, so the promoted bytes matter more than the copying.

The trials' sampler took about 40 ms every 2 s at the manager's priority, which is longer than a round. It now runs at a lower one. That changes the
measurement and not the product, and later figures include it.

## Pacing

**A higher target does not shorten requests.** One trial without a fault changed the loop's target every 15 s. Shorter rounds brought more late commits and demotions.

| target | rounds a second | anchors | late commits a second | median request, ms |
|---|---|---|---|---|
| 70% | 27; 31 | 31; 28 | 0.1; 0.3 | 181; 178 |
| 85% | 28; 35; 35 | 31; 27; 32 | 1.4; 1.4; 0.4 | 211; 182; 168 |
| 100% | 32; 37 | 26; 20 | 1.1; 2.6 | 201; 199 |

So short rounds keep 70%. Long ones now keep 10 ms or 15% idle, because a fixed share multiplied the work that is not per round. In the first 6 s of `mixed`
the interval was 108 ms before that change and 74 ms after it, in trials that differ in other changes and in their data.

Thirteen hostile requests made the slowest correct validator set the pace, and raised the median that bounds the extension. All now ignore 16 requests of 40, and the
bound follows the 14th shortest. That has no measurement of its own, and no test shows that 14 to 16 slow validators keep up. My first version ignored requests of 0 for that
bound, which would have let hostile domains alone set it on idle hosts; a test caught it.

## Two faults that the trials found

- A new cluster convicted a domain as silent at 20 s. Its validator was current, but waited for two followers that needed 22 s to catch up, and no report covered that state. It now announces it.
- Every host polled a random standby of another domain twice a minute, even while its feed advanced. Those were 18 of the 82 new connections after a domain's loss in `SiteLossTest`.

## Considered and not built

| option | why not |
|---|---|
| Suspending a domain, and one epoch change for several exclusions | It adds a state to every rule that reads the roster. An unpaced change costs less than one round. |
| Shorter references in votes, with a salt | Votes are nearly all of a block's 1.6 KB, but 8 MB/s cost only about 4% of a core. |
| Sending followers the blocks before the proposal | It would save about 3 ms once, and its four messages would lengthen each of 3.5 rounds by 1 ms. |
| Not verifying a block that its author delivers | A correct block could then have a parent that nobody else accepts. |
| A payload allowance that follows the median domain | Probes can demand more than that from one correct domain. |
| Optimizing the state machine | A commit takes 0.67 ms on the development machine, and no method has over 4% of it. |

## Wrong guesses

- That votes miss their block because proposals leave too late. With leads of a quarter to a whole round on different hosts, the wait for the order was 133 to 139 ms.
- That pure acknowledgements double a validator's packets. They are a tenth of them.

[The trials of all these changes together](slack-trials.md) show what remains.
