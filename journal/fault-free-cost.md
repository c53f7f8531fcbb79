# The cost of the flood defences without an attack

**Problem.** Fixed-size blocks, the host scheduler and receipt audits add limits and work to the normal path. Any of them could
lower the peak: throttled ordering, a checkpoint every 512 KiB, one batch a round for each proposer, or allowances that are shares
of one core.

**Measurement.** `bin/benchmark-cluster` alternated three times with the release `e8d1dc4`, at `78a1384` for 7 domains and
`48b2703` for 40. [Performance](earlier-performance.md#one-machine) has the method.

| median (range) | release | redesign |
|---|---|---|
| Peak requests/s, 7 domains | 60,400 (59,500 to 70,900) | 71,400 (53,200 to 73,600) |
| Peak requests/s, 40 domains | 33,300 (33,000 to 39,300) | 38,700 (28,500 to 39,300) |
| Median at low load, 7 domains, ms | 78 (76 to 83) | 84 (83 to 85) |
| p99 at the peak, 40 domains, ms | 1,180 (999 to 1,555) | 1,594 (1,478 to 3,143) |

**Decision.** Nothing was tuned. The medians of the peak are higher, but the slowest run of each size is the redesign's too, so
three runs show neither a gain nor a loss.

One host's metrics were read at the start and end of each peak. Its scheduler charged no excess, so the allowances did not limit it.
It retained more state versions than the release: about 100 against 35 with 7 domains, and 47 against 20 with 40. It was resident in
3.3 to 3.6 GB against 2.5 to 3.2, and 0.63 to 0.67 GB against 0.59 to 0.60.

**Open.** Three of the redesign's six runs failed requests: 3,616 with 7 domains, and 7,697 and 549 with 40. With 40 domains the
failures began above 33,000 offered requests/s, and the same two objects had 82% and 100% of them. That would fit a limit for each
object, such as `Ordering.isThrottled`, but these runs do not show whether it applied. The release failed 9,748 requests in one run on a
contended host, with 31% on those two objects.

**Earlier figures.** In another series, `acd5b30` reached 68,700 (59,700 to 74,500) and 42,100 (39,500 to 43,200) requests/s, and one
of its 40-domain runs failed 162,811 requests on a contended host. The tag `baseline` reached 26,800 (19,700 to 28,200) and 17,400
(16,600 to 17,600), offered 50,000 and 25,000 with 8,000 outstanding. Only figures of one series are comparable.
