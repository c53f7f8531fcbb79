# An epoch ended while too few remaining hosts had its last commit

**Found by** a model, testing real processes. One change replaced and removed a domain's standby. One other domain lost its disk as the epoch ended, and the log never committed again.

**Cause.** Any f + 1 attestations ended an epoch, including that of a host which the commit removes. Hosts that have the `EpochChange` create no more blocks of
the old epoch and refuse the removed host, so the commit could be neither decided again nor fetched. Key rotations, removed domains and exclusions take the same path.

**Fix.** `EpochTransition` counts only domains in which every majority of standbys keeps an active host. Clients get the last commit's certificate only when the epoch ends.
From protocol version 3, a host refuses another domain's change with other attesters, because a hostile domain could assemble one. The log also refuses a change with more than
Q - f - 1 departing domains. Requiring f + 1 remaining attesters for such a change was rejected on paper: one silent domain could then keep the epoch open for ever.

**Side effect.** The epoch now usually ends on another host first, which closes its connections to the removed one. That host missed the end in five of the six
attempts in which the change was applied in time. Its `/readyz` therefore also reports a removal that it has only applied (`RemovedHostTest`).

**[Fixed later](lost-epoch-change.md).** The commit survives, but the certificate can have one copy for a moment. If that disk is lost and the removed standby is stopped, the log stalls until the standby
is started again. Two runs on real processes stalled in that way, and committed again after a restart of all hosts.

**Cost.** With four domains, one change can remove the standbys of one domain, not two. `HostRemovalTest` accepted two; it now requires their refusal, and accepts one.

**Tests.** Four cases of `EpochEndTest` fail without the check of the attesters. The finder's reproduction script waits for the removed host to learn of the epoch's end, so it did not reach its fault in seven attempts, and was stopped.
A copy that waits for the new standby instead passes at bce0f564. So does one that injects the faults at the first host's end of the epoch and leaves the removed host running.
