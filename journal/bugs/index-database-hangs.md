# The index hung on its database, or stopped under a publication

**Found by** a model that tested the real programs. `index` waited without a message behind the transaction of a machine that had lost power, and for a paused server process. With a publication for all tables it exited at its first update.

**Cause.** The session had no timeouts, and two tables had no replica identity.

**Fix.** The writer sets the server's keepalives, `lock_timeout` and the driver's `socketTimeout`, and a URL's `options` add to these. Sorting a backup and large deletions run without the reply timeout, or they would fail at every start. `idle_in_transaction_session_timeout` was rejected, because a load verifies an object inside its transaction. The driver times only reads, so a batch that filled the socket buffers of a paused server still blocked; `WriteTimeoutSocketFactory` now gives each write the same timeout. Both tables name their unique index as the identity.

**Test.** `DatabaseConnectionTest`.

**Cost.** The writer needs PostgreSQL 12.
