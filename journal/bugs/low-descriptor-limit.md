# Inbound connections could take every descriptor

**Found by** a model, from reading. A manager admitted 1,024 handshakes and 4,096 clients, and a gateway 16,384 connections, whatever their limit of open files. The JVM raises the soft limit to the hard one, but that is 4,096 by the kernel's default, and 1,024 after `ulimit -n 1024`. The connections then fail with `EMFILE` before any eviction applies, and so do the stores' files.

**Fix.** `DescriptorLimits` reserves the descriptors of files and of links to hosts, and fits the inbound connections into the rest. A manager logs the reduction, repeats the calculation when the roster changes, and does not start if the roster alone needs more: 2,112 for 400 hosts. Clients warn.

Refusing to start below the 65,536 of the systemd unit was rejected, because a small cluster needs about 500.

**Tests.** `DescriptorLimitsTest`, and `ManagerProcessIT.idleConnectionsCannotTakeAllOf1024Descriptors`.

**Measured** with five managers and a gateway under `ulimit -n 1024`, and 1,500 idle connections to each. Managers held at most 361 descriptors and the gateway 619, and all 53 requests succeeded.
