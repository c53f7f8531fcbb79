# Recovery from a pause

## Problem

On 400 one-core machines, a 2 s pause of two standbys of one domain put that domain into purgatory. The domain has the remaining 2 s of
the suspicion timeout to get a block committed. The causes below were found by reading the code, not by a profile of that run.

| cause | change |
|---|---|
| Sockets are drained one after another, and blocks more than 16 rounds ahead were dropped | They wait in a queue for their source (`EarlyBlocks`), which also replaced the list for the next epoch |
| A validator proposed nothing while more than 8 rounds behind, so its silence was the pause plus the whole catch-up | It proposes every 250 ms. The old comment called such blocks garbage, but they are that only after 64 rounds. |
| A validator resigned after 500 ms without its followers | After 3 s |
| A sync that was pending during the own pause looked like a stuck disk, and every peer looked silent | Both count ticks |
| A backlog of commits held the event loop, so followers heard nothing | Two commits a slice |

With the backlog of 100 rounds delivered sender by sender and no fetch possible, the old code reached commit 51 of 99, and the new code all
(`PauseTest`). The changes were not measured one by one on real machines.

## Options

| option | verdict |
|---|---|
| Stop reading a link whose block is too far ahead | Not built. It needs a call into the transport, and blocks that link's fetch replies and requests too. |
| Only raise the 16 rounds | Not built. Whole blocks would still exceed the quota of 512 missing parents, after 13 rounds. |
| Propose every round during a catch-up | Not built. The broadcast is a large share of a round's cost. |

## Election timeout

The adaptive timeout (275 ms to 1.6 s) grew only after heartbeats had been late several times, so a sudden load met its minimum. It is now 1.5 s.
A crash resets the connection and a resignation is announced, so both start an election at once, sooner than before. The price: with exactly Q
domains alive, a paused or powerless validator stops the log for about 1.6 s instead of 0.3 s. The tests of those cases have that limit now.

## Round interval

Submissions and proposals now follow the real duration of a round, with no cap.

The validators' own limit was 100 ms. They request about 190 ms under a flood, so standbys without replicas were allowed 250 ms.
On 400 machines, one run each:

| commit | before any fault |
|---|---|
| e8d1dc4, limit 100 ms | 14 to 17 rounds a second |
| 6d30442 | About 6 rounds a second on cold JVMs; later an interval of 80 ms |
| 98aefbe, with more load on validators from other changes | From 230 ms it fell by 2 ms a second, and was still 173 ms |

Processor time a second did not seem to fall with slower rounds, so the limit returned to 100 ms. That **was a wrong guess**: cold starts
need the 250 ms, as [slow-validator.md](slow-validator.md#round-interval) shows. No run on 400 machines has yet shown that pauses sanction nobody: the first collapsed before its pauses.
