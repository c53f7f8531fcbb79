# The procedure for conflicting histories dropped a revocation and saved writes

**Found by** a model, following every step of the runbook on real processes, with 7 domains, groups of 4 and no spares.

| how it showed | cause | fix |
|---|---|---|
| A client that the discarded history had revoked got `APPROVED` in the new cluster | Step 7 completed that history's backup with files of the other. `export` takes the clients from the proof with the highest commit index, so both exports listed the same ones. | Step 7 uses `--lost-object`, and copies nothing |
| The new cluster lacked 28 of 1,499 writes that the backups had | The only intact copies of five objects were behind their checkpoints. Step 5 restored them from the discarded history, and step 7 read only that history's backup. | Step 7 exports both backups |

Step 5 now passes `--discard-members`, because its check compares heights, which mean nothing across two histories.

**Test.** No code changed. `LostObjectTest.theExportOfAnIncompleteBackupListsItsClientsAndRevocations` covers what step 7 relies on, with a backup of one history.
It failed when the export took its clients from the genesis file. The finder's script failed in both cases with the former steps, and passed with the new ones at bf9c4b56.
It does not cover step 7's comparison of operator and host keys.

**Cost.** One more export.
