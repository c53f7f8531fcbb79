# Configurations of idle objects made the cluster state outgrow a frame

**Found by** a model that reviewed the design, and shown on real processes. After 76 changes with 9,000 enrolled clients, no restarted host got a feed, and `backup` failed.

**Cause.** An idle object keeps the versions above its oldest checkpoint indefinitely, and the state held each one whole.

**Fix.** From protocol version 3, the state holds at most 1 MiB of earlier configurations, and only the digests of the others. Hosts have them on disk or
[fetch them](discarded-configuration.md). Under version 2, a full update that would exceed a frame has only the current one. Storing differences in the state was rejected: rotations of all keys
would leave it unbounded.

**Cost.** A rule of the log. A state that is already oversized can be backed up only after version 3 is activated.

**Tests.** Three tests of `ConfigRetentionTest` failed without the fix. The finder's script passes at 287a958c. It also passes if the real 0.2.0 build creates the state, and the cluster is then upgraded and activated.
