# An overload of two hosts put a correct domain in purgatory

**Found by** a model, in the simulator. All hosts of the domain were quarantined for 4 minutes, and all its members moved.

**Cause.** Slow complaints counted toward a late domain like those about withholding.

**Fix,** from protocol version 3. They make the domain [slow](../../docs/placement.md#late-domains) instead. It ranks last for vacancies, but can fill them. Only a group that needs
slow domains for its quorum replaces their members, so one overloaded domain moves none that has no majority of complaints.

**Rejected by reasoning.** Ignoring slow complaints would let a broad attack that delivers a little keep each member until it has its own majority, which [took over 45 s](../late-domains.md).

**Tests.** `CorrectHostSanctionTest.anOverloadOfSeveralHostsOfADomainSanctionsNobody` was an expected failure. `DisplacementTest.oneSlowDomainKeepsItsMembersAndStaysOutOfPurgatory` and `everyGroupGetsAQuorumOutsideTheSlowDomainsWithoutAPurgatory` check the rules.
There is no reproduction script, and nothing ran on real processes.

**Cost.** Hostile domains that only delay keep up to n - q members of each group, and their time as slow domains does not double. A slow domain still loses its spares, and no status
or record names it.
