# Patient data went to unprotected files and connections

**Found by** a model that tested the real programs. Four cases. `index` recreated a deleted SQLite file with mode 644. A libpq connection string became a file name. `PGSSLMODE`, `channel_binding` and misspelt options were ignored. An encrypted archive without a segment continued in plaintext.

**Cause.** SQLite and the JDBC driver have permissive defaults, and only the name of the last segment showed an archive's encryption.

**Fix.** SQLite opens without `CREATE`, and the writer exits if its file is deleted or replaced. Connection strings are refused. `PostgresOptions` translates libpq's options and variables, and refuses those that the driver cannot obey. The manifest records the encryption.

**Test.** `DatabaseConnectionTest` and `ArchiveConfigurationIT.anEncryptedArchiveWithoutSegmentsDoesNotContinueInPlaintext`.

**Cost.** A URL with an unknown option no longer works.
