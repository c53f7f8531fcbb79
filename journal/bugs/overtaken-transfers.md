# Hostile candidates overtook slow transfers

**Found by** a model, in a model of the state machine. Hostile domains had up to 583 of 2,100 members, where their ranks gave them 427. **It is only partly fixed.**

**Cause.** A ready candidate waited for better-ranked ones only during their attempt of 5 s. A hostile one can claim to be ready at once.
A proof of readiness would not help, because a hostile member can give it the state in advance.

**Fix,** from protocol version 3. In a group with a quorum, a vacancy is reserved for a better-ranked domain whose transfer advances or waits for a slot, for the 20 s that
stalling domains can cost anyway. A domain with an offence waits as if it had the rank of the worst member. Otherwise it could resign, let an accomplice restore the quorum, and return.

The time of the last report needed its own field. With the existing one, a move to another host looked like progress, and two tests of the deadlines failed.

**Measured** on the production state machine, with modelled transfers and two rankings. Six of 40 domains are lost, and seven are hostile.

| hosts a domain, time of a transfer | most hostile members, before | after | seconds until all groups are full, before | after |
|---|---|---|---|---|
| 10, 3 s | 434, 427 | 434, 427 | 2.9 | 2.9 |
| 10, 9 s | 468, 455 | 435, 427 | 8.9 | 8.9 |
| 3, 3 s | 455, 452 | 434, 427 | 10.0, 8.9 | 11.9 |

**Cost.** One domain that reports progress falsely delays a replacement for 20 s, where it could for one attempt. The group has a quorum meanwhile.

**Tests.** `HostileCandidatesTest.claimsOfReadinessGainHostileDomainsNoMemberBeyondTheirRank` and the first two tests of `ReservedVacanciesTest` failed without the fix. There is no reproduction script.

**Open.** The log cannot tell a slow transfer from false reports. So the wait ends after 20 s for P4, and after one attempt in a group without a quorum, which must serve again within 15 s.
Two runs give the same log: a slow correct candidate before a hostile one that is ready, and a stalling hostile candidate before a correct one that is ready.
Any wait that keeps the rank in the first stops the object for as long in the second.
`ReservedVacanciesTest.aGroupWithoutAQuorumGainsNoHostileMemberBeyondItsRank` is an expected failure.
