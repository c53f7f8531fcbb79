# An appended certificate was ignored, and an expired one was served

**Found by** a model, on real processes of 0.4.0. A certificate without its `END` line, or in UTF-16, was skipped without a warning. A private key in the file disabled the caller with a false message. Of two keystore entries, the alias decided which was served.

**Cause.** The JDK stops at the first incomplete block, and its default key manager ignores validity.

**Fix.** `CallerFiles` parses each block alone, skips keys, and names a damaged block. `ServerCertificate` drops invalid entries if a valid one exists, and otherwise warns.

**Test.** Both cases of `CertificateFilesTest` failed without the fix.

**Cost.** A damaged block now disables its caller until the file is repaired, like any other unusable file.

**Joined tokens.** Two tokens without a newline between them look like one valid token. A running gateway now reports a token that continues one that it had loaded, until the file is repaired (`CertificateFilesTest.aTokenThatIsAppendedWithoutANewlineIsReportedUntilItIsRepaired`). Splitting it was rejected, because the next start would join it again. Refusing 128 hex digits was rejected, because 0.4.0 allowed them. For a new gateway, two joined tokens of 64 digits equal the output of `openssl rand -hex 64`, so no check of the file can report the one and accept the other.

A model found that this check disabled a caller who rotated `TOKEN` to `TOKEN-v2`. It now skips a token that the previous read listed, or whose remainder is too short for a token (`aTokenIsRotatedToOneThatStartsWithIt`).

**Open.** A gateway that starts after the append cannot tell.
