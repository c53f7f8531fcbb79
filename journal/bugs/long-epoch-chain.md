# A long epoch chain cut off new clients and backups

**Found** by a model, testing backups. Once the memberships of all epochs exceeded 32 MiB, `status`, `request` and `backup` timed out, even with a current `epochs.json`.

**Cause.** A client's first query asked for all epochs, each with a complete membership, and the transport dropped the reply. A backup's proofs had the same content. By reading,
so had the state that a host requests from its validator for a dispute, although a dispute uses no epoch of it.

**Fix.**

- The first query names the last epoch of `epochs.json`, and the reply has deltas. The client verifies each before it expands the next.
- A validator sends its hosts no epochs. A former standby answers clients from its own chain.
- A backup requests only the epochs that it lacks. A proof stores deltas, in version 2, if the complete memberships exceed 1 MiB. Smaller proofs keep version 1, so that a return to 0.2.0 can use them.
- In memory, an epoch shares its unchanged entries with the previous one.
- A reply above the limit becomes a refusal that names both sizes.

**Rejected without a trial.** Pages of complete memberships: about 60 MB for each new client after 1,000 replacements among 400 hosts, by calculation.

**Tests.** `LongHistoryTest`, `ProofDecoderTest` and `HistoryDownloadTest.firstStateQueryContinuesTheEpochFileWithDeltas` failed with the parts of the fix disabled. With 400 hosts in four domains
and 1,000 replacements, the reply and the proof each have less than 1 MiB. The finder's script passes. No test has a long chain in the validator's reply.

**Cost and limits.** 0.2.0 cannot read a proof of version 2, and its clients get the refusal where they timed out. Deltas are not paged: by calculation, one reply holds about 20,000 epochs
of 40 domains, and a client that lacks more needs a newer `epochs.json`. An exclusion record still has complete memberships, so `verify` [refused it](large-exclusion-record.md), with its limit of 128 MiB, after a calculated
1,600 replacements among 400 hosts.
