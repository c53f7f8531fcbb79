# A learner on a slow link restarted its download every 2 s

**Found by** a model, on real processes. At 6 Mbit/s, a learner of 20 MB was incomplete after 67 restarts, and a later vacancy stayed open for over 120 s.

**Cause.** `StateDownload` gave up below four chunks in 2 s if its checkpoint was no longer listed. Only a vacancy's candidate keeps a checkpoint listed, so under writes that applied to every learner. The
sources still kept the state for it. A source's refusal for its rate limit looked the same as one for a missing state.

**Fix.** A refusal now says whether the state is missing. A slow download of an unlisted checkpoint starts again only if at most f sources may still have it, if no chunk has arrived for 30 s, or after the
120 s for which correct sources keep it. The last two bound what silent or trickling hostile sources gain.

**Not built.**

- Giving an expired candidate a pin when a vacancy opens. The pin would be on the newest checkpoint, not on the one being fetched. Hostile expired candidates would also count toward an attempt's width again.
- A limit of 10 s without a chunk. The first chunks of 20 sources share the link, and would take 21 s together at 4 Mbit/s.

**Cost.** If more than f sources are silent and the others lack the state, the download starts again after 30 s in place of 2 s. Where a vacancy waits, the log moves the candidate after 10 s, as before.

**Test.** `TransferTest.aSlowDownloadContinuesWhileSourcesKeepItsUnlistedCheckpoint` failed at 4 and 6 Mbit/s without the fix.

**In 0.6.0** a download still restarted at other rates and sizes, which [background transfers](../background-transfers.md) ends; `BackgroundTransferTest` covers it.
At 880324d4, in one run each on real processes, 20 MB took 31 s at 6 Mbit/s and 10 MB took 57 s at 2 Mbit/s. Neither restarted, and the link carried 22.1 and 14.4 MB.
