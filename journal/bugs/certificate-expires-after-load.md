# A gateway kept serving a certificate that had expired since its load

**Found by** a model. The keystore also had a valid entry.

**Cause.** The valid entries were selected once, when the file was read.

**Fix.** The load builds a TLS context for each interval between two validity bounds, and each connection takes that of its time. Reloading at the bound was rejected, because it needs the file and lags by a poll.

**Test.** `CertificateFilesTest.anEntryThatExpiresAfterTheLoadIsReplaced`.

**Cost.** One context for each distinct set of valid entries.
