# A lagging source made a stale backup drop confirmed writes

**Found** by a model that retested stale backups. One of two trusted survivors stopped following the log shortly before a permanent stall.
`--source` with both lacked 2 to 4 confirmed writes, and with only the newer one none. It showed in 2 of 4 runs with a lag of 0.3 s, and in 1 of 11 with 0.6 to 1 s.

**Cause.** The majority rule, which guards against a host that invents a height, also applied to named hosts. An older checkpoint that both kept won.

**Fix.** Among named hosts the greatest height wins.

**Test.** `BackupDownloaderTest.laggingNamedSourcesDoNotHideTheNewestState` failed without the fix. The finder's reproduction script exited 0 in 2 runs.

**Cost.** One compromised host among those named can supply the state.
