# A restore and the index kept purged records

**Found by** a model that tested the real programs. Operators lowered the retention and set it back. A restore with `--until` revived the purged records of idle objects, and `search` kept listing them.

**Cause.** Both derived the horizon from the present retention. Only `min_horizon_ms` of the configuration records an earlier, shorter one.

**Fix.** The index reads that field from a certified cluster state after each operator change. The restore takes the last configuration that was in force at `--until`, and at least the horizon of the last block. Using only the block, as first suggested, fails if no write follows the purge, so an archive now keeps a proof for each service configuration that it sees. Always using the newest horizon would prevent a restore to the time before a mistaken purge. Those proofs missed changes while no `archive` ran, so [a list in the cluster state](later-client-change-revives-records.md) has replaced them.

**Test.** `ArchiveConfigurationIT.recordsThatAShorterRetentionDeletedStayDeleted`.

**Cost.** One cluster state at each start of `index` and after each operator change.
