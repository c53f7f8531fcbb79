# Parallel tests could take each other's ports

**Found by** a model, by reading, after [one failure](../seeds-and-matrix.md#a-failure-that-did-not-recur) of `OperationsIT`: a new host was not ready after 90 s, and connections to an old host failed.
Each candidate cause was injected once into that test, on 0.2.0.

| injection | new host not ready after 90 s | other result |
|---|---|---|
| None | No | Passes |
| Another socket has the new host's port | Yes | Only the new host is unreachable |
| The new manager dies at its start, as [on a full disk](full-disk-start.md) | Yes | No fault on an old host |
| Another socket takes an old host's port during its key rotation | No | `cluster up` fails |
| Both new standbys [lose their disks](promoted-standby-disk-loss.md) before their promotion | No | Passes |
| The removed standby stops, and another loses its disk, just after [the change](epoch-end-holders.md) | No | No stall in this run; a later change is rejected |
| Another domain's manager is suspended | No | `drain` waits; the run was stopped |
| **The only standby of the new host's domain is suspended** | **Yes** | **That old host is unreachable** |

Only the last row gives both symptoms. `cluster up` restarts managers that have exited, so the standby either exited just after it or stayed without an event loop.
[That bug](crash-without-memory.md) is fixed, but nothing shows that it occurred here, or what would have exhausted the memory.

**Cause of the race.** Tests checked that a port was free, and bound it up to a minute later.

**Fix.** Test clusters take ports from `ReservedPorts`, which locks a block for the life of the process. `ReservedPortsTest` checks two independent allocators.

**Cost.** None in the product. The cause of the original failure is not confirmed.
