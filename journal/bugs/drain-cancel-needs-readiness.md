# `drain --cancel` had no effect on a host that was not ready

**Found by** a model, reading the code; another reproduced it in the simulator.

**Cause.** `DrainController` could not tell a cancellation from a restart, after which a drain ends only once the host is ready.

**Fix.** After a command, the host submits its result whether or not it is ready.

**Cost.** None in format or protocol.

**Test.** `HostMaintenanceTest.aDrainOfAHostThatIsNotReadyCanBeCancelled` failed without the fix. There is no script for real processes.
