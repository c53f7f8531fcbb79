# Retired keys certified a snapshot, or a conflict, of their ended epoch

**Found by** a model, on real processes with five domains. Operators removed a domain whose key had leaked, and another domain was compromised later. One message then halted every correct standby. With another, a standby that had paused for 2 s installed an invented cluster state, and kept it across restarts.

**Cause.** `SnapshotDownload.verifyManifest` accepted f + 1 attestations of any epoch of the chain, unless f had risen since. The state named that epoch and a commit index far beyond its end. Clients, backups and corroborators already refused such certificates, and the log's own hosts did not.

**Fix.** A certificate of an ended epoch counts only if its statement is the one that ended the epoch. A real conflict in an ended epoch is still proven by [attesters that are active](late-host-misses-conflict.md).

**Elsewhere.** The other users of `EpochChain.minimizeCertificate` were read. Clients and backups require the chain's last epoch, and `LocalLog` certifies only its own checkpoints. Client names of an ended epoch remain [a known issue](../../docs/known-issues.md).

**Tests.** `HistoryConflictTest.retiredKeysProveNoConflictInTheirEpoch` and `retiredKeysCertifyNoSnapshotOfTheirEpoch` failed without the fix. Both of the finder's scripts pass.

**A second path.** Another model then halted every standby through one that had missed the removal. That standby accepted the forged conflict and forwarded it as it halted. The others rejected the manifest, but counted its sender's domain, which with the hostile one made f + 1. A halting host now counts only if its own position contradicts the receiver's. `aForwardedManifestOfRetiredKeysCountsAsNoConflictOfItsSender` failed without that, and the finder's script passed once. The standby that missed the removal still halts, as any party with an outdated membership can be deceived.

**Cost.** A host that catches up cannot use the snapshot of a server that has not yet reached the end of an ended epoch, and asks another.
