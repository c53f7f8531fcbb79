# One host's demanded votes saturated correct hosts

**Found by** a model, on real processes with five domains and 60 objects. One compromised host demanded votes for batches of 447 requests that it had observed, with a wrong signature in the last. Two correct hosts of one core each entered purgatory.

**Cause.** Reservations limited a proposer to 64 signature checks a round for each *object*. The checks run on workers, so the scheduler charged the sender nothing for them.

**Fix.** A reservation also names a range of signature indexes, of which a *host* has 64 a round for all its objects. An overlap is an exemption that the witness verifies, like an overlap of rounds. A correct host allocates its indexes in order, so its objects take turns.

| rejected on paper | why |
|---|---|
| A budget at the member, for each witness or proposer | A witness cannot verify it. A hostile proposer would use it up through correct witnesses, and the member would be late. |
| A larger cache of valid signatures, and an exemption for expired requests | Correct batches can have expired requests, so a client could exempt hostile members |
| Checking in random order | A batch of valid requests costs as much |

**Tests.** `DemandedSignaturesTest.theObjectsOfAHostShareItsSignatureIndexes` failed without the rule. A first version also compared the indexes of different hosts, so members showed exemptions that witnesses rejected. `flood-gaps` showed that, and `equalIndexesOfTwoHostsDoNotConflict` covers it. The finder's script passes, with the new fields added to its reservations: the targets used 0.30 of a core, and none of 1,520 requests failed.

**Cost.** A reservation is about 8 bytes longer. A host whose stalled batches have over 64 requests a round, after a burst of 2,048, probes them more slowly. Fault-free requests use no reservation.

**What remains.** Each hostile host that shares a group with a correct one still causes up to 64 checks a round there, so many hosts together can saturate it. That is the known issue of floods.
