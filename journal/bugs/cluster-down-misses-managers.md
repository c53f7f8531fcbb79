# `cluster down` left managers that were started by hand

**Found by** a model, on real processes of 0.4.0. It exited 0.

**Cause.** It knew only the `manager.pid` files of `cluster up`.

**Fix.** Both commands also search `/proc` for `cordon manager` with one of the host directories. A manager cannot write the file itself, because its host directory can be read-only.

**Test.** `LocalClusterIT.aManagerThatWasStartedByHandIsUsedAndStopped`.

**Cost.** One pass over the processes for each poll.
