# A long management history blocked every operator change

**Found** by two models, testing the clients and the operator's tools. From about 5 MB of history, `change prepare`, `audit` and every key lookup ended with
`RATE_LIMITED` on a healthy cluster. Nobody could then revoke a key or confirm the time.

**Cause.** A standby grants an address a burst of 4 MiB. The client took the refusal for a failure of that host. It could verify only a complete download, so it began again
at the next host, and failed at the same record. Its fixed timeouts were a second limit on the history's length.

**Fix.**

- `ClusterQueries` repeats any rate-limited call within that call's timeout.
- `HistoryDownload` asks for pages backwards from the certified digest. Each is verified on arrival, and progress survives a change of source.
- Each verified MiB adds 1 s to the timeout, and [later](backup-slow-link.md) 16 s.
- A standby omits the memberships that the client has in its epoch chain.
- A running client downloads only the records since its last lookup.

**Rejected without a trial.** A timeout for each forward page: a hostile standby could have fed 1 GiB of unverifiable records slowly. Serving the clients from the certified state:
`audit` and `change list` need the history anyway.

**Tests.** `HistoryDownloadTest`, and `LongHistoryTest` with a synthetic history of 400 hosts, 1,000 replacements and 10,000 unsigned enrolments. They failed with the parts of the fix
disabled. Both finders' scripts pass. A change, `audit` and `backup` worked on real processes with the 0.2.0 command against new managers, and the reverse.

**Cost.** A download that makes progress can outlast its timeout. A standby that refuses all queries now holds a call for up to 5 s, as a silent one does. A standby keeps one small record for
each epoch in memory. A new process still downloads all records, at 4 MiB/s. From a 0.2.0 standby, they must arrive in a quarter of the timeout.
