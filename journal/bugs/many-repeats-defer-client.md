# A correct client's many repeats were charged as replays

**Found by** a model that tested real processes.

**How it showed.** A client repeated 500 requests of 3 KB a second under their request ids. About 1,800 of 18,200
requests failed, also new ones for 12 s afterwards.

**Cause.** `RecentRepeats` held 4,096 unexpired repeats, and counted further ones as replays. Their proposer was charged,
and [deferred their client](redundant-calls-block-proposer.md).

**Fix.** The table has no limit. It keeps 63 bits of each repeat's digest until the repeat's deadline, in one hash set for
each second. A repeat that counts as new also no longer shares the deferral for other requests of its batch.

**Test.** `RepeatedRequestsTest.thousandsOfNewlySignedRepeatsAllGetReceipts` was the expected failure.
`RecentRepeatsTest` checks that no replay counts as new.

**Cost.** 11 to 22 bytes for each repeat, for at most `max_request_lifetime_ms`: up to 13 MB on a host that executes
20,000 repeats a second.

**Not adopted.** A larger table only moves the threshold. One that forgets would let a proposer replay for free.
