# Every client change leaked a copy of all clients

**Found by** a model that reviewed the design, and shown on real processes: 2.6 MiB of heap for each change with 9,000 enrolled clients, until the managers failed together.

**Cause.** `LocalClusterState` dropped configurations only at a full update, which a running host does not get.

**Fix.** It keeps only the one in force. `ConfigLoader` caches four, and decodes others [from the disk](discarded-configuration.md) off the event loop, one at a time.

**Cost.** A replay across changes waits for that decoding. A proof of wrong execution decodes on the event loop.

**Test.** `ClientChangeTest.hostsKeepABoundedNumberOfConfigurationsInMemory` failed without the fix. The finder's script passes: 1 MiB in 150 changes. Between changes 1,000 and 9,500 of a longer run, a replica host's
live heap stayed at 29 to 33 MiB, and a standby's went from 122 to 134 MiB.
