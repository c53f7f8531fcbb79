# Hosts followed a removed standby until they entered purgatory

**Found by** a model, on real processes, after one change with `set_standbys` and `remove_host`.

**Cause.** The removed standby had missed the end of the epoch, and still answered polls. While its own domain answers, a host sends only one poll in 32 to another domain, so it learned the epoch after 32 s on average.

**Fix.** A host whose feed has had no commit for half a suspicion timeout sends every second poll to a random domain, as it does when its own domain is silent.

**Test.** `RemovedStandbyTest` failed without it.

**Cost.** During a stall or a start, each host that is not a standby polls other domains every 2 s, which needs a handshake for each new peer.
