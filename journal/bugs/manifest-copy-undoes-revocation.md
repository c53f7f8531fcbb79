# The restore up to a damaged segment undid revocations

**Found by** a model, on real processes at 2d85d21e. The manual said to put an earlier copy of the manifest in its place. A client that had been revoked after that copy got `APPROVED` in the new cluster.

**Cause.** The heads and the clients came from one file.

**Fix.** With `--until`, the restore takes the heads from the first copy that covers that time, by binary search, and the clients and keys from `manifest`.

**Test.** `ArchiveConfigurationIT.aRestoreToATimeBeforeADamagedSegmentKeepsLaterRevocations`.

**Cost.** About log2 of the number of copies are verified. If `manifest` itself is lost, no file has the revocations since the last copy.
