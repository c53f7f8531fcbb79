# One busy IPv6 address used up the limits of its subnet

**Found by** a model that ran 400 TCP checks a second from the hosts' /64. Peers could not reconnect after a partition, and `status` failed.

**Cause.** A /64 counted as one address, because one machine can use all of it. In a data center it is a subnet. The neighbor also got the hosts' priority for handshakes.

| option | verdict |
|---|---|
| Count each address | One machine would have no limit |
| Exempt only the hosts | Gateways and operators in the subnet still fail |
| A limit for the address, and a larger one for the /64 | The scheduler, the client connections and the query limits would each need both |
| 8 groups for a /64, where a new address takes the least recently used | Chosen. A busy address keeps its group to itself, and every limit works as before. |

A host's own address is outside these groups, and only that address has its priority.

**Test.** `AddressGroupsTest`.

**Cost.** A hostile /64 counts as 8 addresses. If it rotates them, it still takes the limits of the clients in that /64, but not those of the hosts.
