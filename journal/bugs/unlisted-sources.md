# A spare's copy was never a source

**Found by** a model, testing real processes. Five members returned with empty disks and the spare's host with a complete copy. The object never served again.

**Cause.** Candidates asked only members and former members, and the log forgets a cancelled spare. By reading, it also forgets the oldest former member when that list is
full, and a candidate never asked its own host for a batch.

**Fix.** While a group lacks a quorum, each unlisted host that has its checkpoint offers it to the candidates (`UnlistedSources`). A stalled `HistoryFetcher` also asks its own host.

| option, compared by reading | why not |
|---|---|
| List spares in the log | A bounded list still forgets holders, knows no state file, and needs protocol version 3 |
| Candidates ask every host | 400 requests for each candidate, where only holders need to send |

A candidate accepts one offer from each domain. Sources take turns at a paced download, so 130 hostile hosts would otherwise get nearly all its requests.

**Cost.** One field of `TransferMessage`, which 0.2.0 ignores.

**Tests.** `SourcesTest.aGroupIsRebuiltFromTheCopyOfACancelledSpare` and `RetirementTest.aCandidateGetsABatchFromItsOwnHostsRetiredCopy` failed without the fix.
The finder's script passes at 34842966.
