# A restore gave a writer's id to the next client

**Found by** a model that tested the real programs. A client was enrolled and wrote just before the cluster failed. After `restore cluster --archive`, the next enrolled client could cancel its prescriptions.

**Cause.** The last commit of an archive saves blocks even if it cannot refresh the certified clients.

**Fix.** The restore adds a revoked client for each id in a verified change that the proof lacks, and prints it. Dropping those blocks would lose confirmed writes.

**Test.** `ArchiveConfigurationIT.theIdOfAWriterThatTheArchiveDoesNotListIsRevoked`.

**Cost.** That client must be enrolled again, under a new id.
