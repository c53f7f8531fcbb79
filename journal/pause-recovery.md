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

The cap of 100 ms was below the 190 ms that validators request under a flood. Having no cap at all diverges: a loop that is over 60% busy for
another reason requests more at every interval. So a host with replicas keeps the old cap on its request, and a dedicated standby may request
250 ms. The forecast that paces submissions now gives the real duration of a round, not the interval.

The higher cap has a price at a start. In one run on 400 machines (6d30442), cold validators ran about 6 rounds a second, where the old cap asked for 10. That the cap
alone caused this is not established. No run on 400 machines has yet shown that pauses sanction nobody: the first had collapsed before its pauses began.
