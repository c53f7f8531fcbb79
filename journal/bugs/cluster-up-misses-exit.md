# `cluster up` succeeded although a manager could not start

A model found it while injecting faults into real processes. With an added host's port in use, `cluster up` exited 0.

**Cause.** The other managers already served, so the command returned before the new one had tried to listen.

**Fix.** It also waits, for up to 15 s, until each active host that it started answers or exits.

**Test.** `LocalClusterIT.clusterUpFailsIfAManagerOfAServingClusterCannotListen` fails without the fix.

**Cost.** The start time of one manager.
