# A gateway's `epochs.json` stayed outdated

A model found it while testing real processes. After one failed write, or a slow second writer, new receipts did not verify with
the file.

**Cause.** `EpochFileUpdater` compared the chain with the last one that it had tried to write, not with the file.

**Fix.** It reads the file again whenever the chain or the file's attributes change, and adds what is missing. Newer content is
kept. New epochs are saved even if the client names cannot be fetched.

**Alternatives.** A file lock was not built: a stalled writer would block the gateway's refresh, and older releases would ignore
it.

**Test.** The three tests of `EpochFileUpdaterTest` failed with the old comparison patched back in. The finder's reproduction
script exits 0.

**Cost.** An overwritten file is outdated until the next refresh, 2 s later.
