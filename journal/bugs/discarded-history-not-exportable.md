# The original history of a conflict could not be exported

**Found** by a model that followed the runbook on 7 domains. The intact hosts' backup lacked 2 of 40 objects, so `export` refused it, and step 7 had no list of writes.

**Cause.** The step assumed a complete backup, although at most f domains are intact. Step 2 also saved only settled checkpoints, which lack the last confirmed writes.

**Fix.** Step 2 names the hosts with `--source`, and step 7 completes the backup from the other one. Each object has its own proof, so no code changed.

**Test.** `ConflictProcedureTest` shows that the halted hosts supply their last write. No test in the project covers the copying of files.

**Limit.** If an object is in no backup at all, the others could be neither exported nor restored, until a [later fix](lost-object-blocks-restore.md).

**Cost.** That backup is uncertified, so it trusts the named hosts.
