# A host on a slow link never caught up

**Found by** a model, with extended seed 17460 at 061ed997: 40 domains, and host 46 receives 750,000 bytes/s for the whole run. It was not ready 71 s after the end of all faults. It was not reproduced on real processes.

**Cause.** A page of `LogServer` has 1 MiB, which takes 1.4 s on that link. `CatchUp` allowed each new server 300 ms. The host therefore requested a page every 325 ms, about four times what its link carries, and used only the first 128 blocks of each late page. 0.4.0 has the same rule.

**Fix.**

- `LinkTimeout` applies to all servers. A timeout doubles it, up to 4.8 s, and a useful reply lowers it. It stays raised only while a correct domain claims to be ahead, and no reply raises it.
- A lagging host uses the whole page of a request that has timed out, once.
- A lagging host fetches missing parents less often, in proportion to that timeout.

**What failed first.** The timeout alone passed the test, but not the seed. At 40 domains each fetch reply had a whole round, ten times a second, which filled the link. The other domains' claims then arrived late, and their absence reset the timeout. It now outlasts a gap of 4.8 s.

**Rejected on paper.** Doubling only after f + 1 timeouts puts 14 pages on the link for each step at 40 domains. Smaller pages need a new field. A minimum of 5 s makes each silent server cost that much.

Simulated time until a host of 19 domains is within 4 rounds, after 10 s of downtime. "After" is with the timeout alone.

| link | silent servers | seeds | before | after |
|---|---|---|---|---|
| Unlimited | 6 | 12 | 0.06 to 1.04 s | 0.06 to 1.01 s |
| 24 Mbit/s | 0 | 3 | 9 s | 1.5 s |
| 12 Mbit/s | 0 | 3 | 30 to 32 s | 5 s |
| 6 Mbit/s | 0 | 3 | Over 60 s | 16 s |
| 6 Mbit/s | 6 | 3 | 59 s or more | 16 to 28 s |
| 4 Mbit/s | 0 | 3 | Over 60 s | Over 60 s |

The link must carry the new blocks, and pages at more than the log's rate. By calculation that log needs about 4 Mbit/s for both.

**Tests.** `SlowLinkCatchUpTest.aHostCatchesUpOverALinkOfSixMegabits` was an expected failure, and `aPageCountsInFullAfterItsTimeout` fails without its rule. `silentServersCostLittleOnAFastLink` and `LinkTimeoutTest` check the cost. Seed 17460 passes; only it covers the slower fetches.

**Cost.** Silent servers that are asked in a row cost 0.3, 0.6, 1.2, 2.4 and then 4.8 s each. The choice among equal domains is random, so at most a third of the choices continue such a row. A host that could receive but not send can wait 4.8 s after the fault.

**The other transfers,** by reading. `StateDownload` and `PathFetch` adapt already. `HistoryFetcher`, `BlockSearch`, `ConfigLoader`, `HistoryRepair`, `EvidenceRepair` and `BlockFetcher` use a late reply. They repeat their requests at fixed intervals, so a slow link carries duplicates; that was not measured.

## The limits ended when the link was saturated

**Found by** a model, with seed 102,829 at 8eeaaa39: 40 domains, and the validator of one receives 750,000 bytes/s. It fell three rounds
behind, and was 330 behind after 200 s.

**Cause.** A host counted as lagging only while f + 1 domains had claimed that within 500 ms. The queued replies delayed those claims, so
`LinkTimeout` fell to 300 ms and `BlockFetcher` asked in parallel again. The host then requested three pages and 50 rounds a second,
several times its link's rate, which kept the claims late.

**Fix.** Those limits use each peer's last claim, of any age (`Peers.isBehindLastClaims`). A claim of progress stays true. The choice of a
server, proposals and cold starts still need recent claims.

**A wrong guess.** Six plain outages of a host on that link took the same time with and without the fix, because its claims stayed recent.
One of them, with 400 bytes of payload, was 59 rounds behind after 40 s either way. By calculation its pages and blocks need more than the link's rate.

**Test.** In `SlowLinkCatchUpTest.aLaggingHostLimitsItsRequestsWhileMostClaimsAreDelayed`, the host sent 307 requests in 5 s, and now sends at most 10.
