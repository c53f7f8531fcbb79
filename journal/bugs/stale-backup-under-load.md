# A stale backup failed after a stall under load

**Found** by a model, testing. In 2 of 6 permanent stalls, `backup --allow-stale` could never save a busy object from three intact members.
Another model found that a sole copy behind the last checkpoint could not be saved either.

**Cause.** The backup accepted one state: the settled checkpoint of the last certified cluster state. Members had dropped it for two
newer ones, which no certificate would ever cover.

**Fix.** Hosts list the states of their copies, including the newest executed one (`LocalStates`). If nobody has the certified one,
a stale backup saves the best of them (`OfferRanking`) and marks it. Readers need `--allow-uncertified`, and print its hosts and height.
`restore objects` refuses while a host has a copy that is newer than the backup.

**Rejected without a trial.** Retaining the certified checkpoint would keep the proof, but hosts do not learn what is certified, it changes a
rule of the log, and it does not help a copy that is behind. Taking the greatest offered height would let one liar choose the state.

**The first version was too little.** It always preferred the certified checkpoint. In a stall of 5 domains under load, that lacked 408 of
5,788 confirmed writes, all of which the survivors had. With `--source` the backup lacked none, also after the survivors restarted.

**Tests.** `BackupDownloaderTest`, of which 7 cases failed with the old choice of hosts and states; `LocalStatesTest`, `UncertifiedBackupTest`
and `NewerCopiesTest`. The finder's reproduction script exits 0 after 10 stalls. On real processes, a sole copy that had missed a
write was saved and restored with its 20 earlier ones.

**Cost.** An uncertified state trusts its hosts. The fallback starts after `--timeout`, once in a stall. A 0.2.0 host refuses the new query, and so offers nothing.
