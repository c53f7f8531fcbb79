# New standbys never copied the history from former ones

**Found by** a model, testing real processes. After `set_standbys`, all current standbys lacked the same records, so `change prepare` and `audit` failed.

**Cause.** `HistoryRepair` asked only current standbys.

**Fix.** It draws a domain, and then one of its active hosts that is a standby in any epoch.

**Cost.** None in format or protocol.

**Test.** `HostMaintenanceTest.clientsAndTheHistoryFollowAChangeOfEveryStandby` failed without this fix alone. Its first version did not, because its new standbys had been standbys before.
The finder's script exits 0.
