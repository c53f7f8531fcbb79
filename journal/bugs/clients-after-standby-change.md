# A change of every standby cut off all clients

**Found by** a model, testing real processes. The log continued, but gateways and commands could not obtain a certified state or the new membership.

**Cause.** Clients ask the standbys that they know, and a host refused state queries once it was no standby.

**Fix.** A former standby answers with its validator's certified state (`StateRelay`), which has the new epochs. Its own last state would be rejected after one more epoch, and a reply with
only epochs would have needed new clients. `change submit` also repeats failed queries until its timeout, because new standbys need time to copy the history.

**Cost.** A relayed query waits up to 200 ms, so that anonymous callers cause at most five requests a second from a host to its validator.

**Test.** `HostMaintenanceTest.clientsAndTheHistoryFollowAChangeOfEveryStandby` and `OperatorChangeSubmitterTest` failed without the fix. The finder's script exits 0.
