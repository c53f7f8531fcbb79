# A returning holder replays

**Problem.** On 400 machines at e0c3163c, a site returned after 40 s with its disks, and its copies were not back within 80 s. 108
requests failed 50 to 60 s after the restart, as `OVERLOADED`.

| cause | change |
|---|---|
| Holders delete history after 15 s. The host then fetches every changed page, and by an estimate that is half of them after a minute. | They keep it while a holder that entered purgatory may return |
| A retired copy is served no history, so it counted as stuck before it had an id | A copy of at least 4 MiB gets one attempt with its new id |
| A replay occupied one of the shard's three transfer slots | A progress report with a height releases it |
| Probably: a process that still compiled became a shard's proposer. The summaries do not prove that. | In a listed shard, no host displaces a member for 30 s after its purgatory |

In `HolderReturnTest`, two hosts are complete within 15 s of their restart and download no page. Before, they downloaded the
changed pages. This has not run on real processes, and a return with empty disks is unchanged but for the last row.

- Wrong guess: keep history while the shard has fewer copies than before. A repair elsewhere restores the count, and the lost
  domain still returns by its rank.
- Keeping 6 minutes of history always would cost disk space, memory and restart time without a fault. It was not built.
- A single host that returns can find its copy placed on another host of its domain.
