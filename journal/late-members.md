# Late members, start headers and the cost of an exclusion

*The mechanism that this entry describes was replaced by [probes](probes.md).*

Simulator figures are the slowest request with 40 domains, six objects with 3 or 4 hostile members of 7, and 50 ms rounds.
Real figures are from seven machines, as in [adversary.md](adversary.md), one run each.

## Members that block a quorum

Such members were removed after 2 s of blocking. Only then did a transfer start, and a hostile replacement began the 2 s
again. Outages were 5.0 to 5.5 s, against a timeout of 5 s.

| step | simulator | real processes |
|---|---|---|
| Substitutes start at 750 ms and displace the members when ready; three extra candidates; the proposer repeats its requests | `silent` 2.0 to 2.4 s; `withhold-replies` up to 4.1 s | |
| The client leaves a silent proposer for one that is only slow. The attack changed too: fewer of its hosts are convicted. | `withhold-replies` 2.0 to 2.7 s | |
| Displacement only after about 2 s (the simulation had 2.25 s) | 3.0 to 3.7 s | 4.3 and 4.6 s with groups of 7; two failed requests with 20 |
| A host that blocks one group counts as blocking every group that needs it | 2.9 to 3.7 s | 3.0 and 3.7 s; 3.8 and 4.1 s with 20 |
| One hedge beyond the client's budget for an object without receipts | | Only in the [final matrix](adversary.md) |

**The fastest version was rejected** (`ef8f2cc`). It took seats from three correct members that paused for 2 s. That is no
purgatory, but it moves 100 MB twice for each seat. A paused host and a silent one look alike for those 2 s, so the outage
cannot be less than the stall delay, 2 s and one retry. What could be removed was everything that ran after the 2 s.

**Cold objects were the slowest.** A request first spent up to 1.8 s at silent proposers and in the stall, and only then did
the object's own clock start. The log knew the hosts from hot objects by then. Treating every host with a late checkpoint
header in this way was not tried: under partial overload it would start transfers in 41% of the groups.

**Blocked objects spent the client's hedge budget** within a second, as inferred from latencies of exactly the 2 s retry delay
plus one request. A healthy object with two silent proposers then took 3.7 s.

**The price.** A blocked group waits 1 s, not 5 s, for better-ranked candidates. An attacker can claim to be ready at once, so
one who cuts off three correct members gets up to three further chances at a seat, until the better-ranked transfers end.
A pause of three members starts up to six transfers, which are then cancelled.

The whole matrix then led to [three more changes](adversary.md#the-five-failures).

## Convictions that cause an outage

A conviction removes all of a host's members, so the rule looks at all of its groups. A late host is not convicted while
some group would lack a quorum without the late hosts. Its late members are substituted instead. The postponement is
bounded, because a checkpoint that never settles pins state, and does not apply in a dispute, during which nobody can join.

Replicas also resigned shortly before a deadline, with the same effect. They now stay if the other members are no quorum.

After a restart of all hosts, 7 to 34 correct replicas had been convicted. That run was not analysed further. Reading the code
gave three ways: a load that outlasts the 20 s of grace; no grace for a replica at the genesis once another on its host has
voted; and only 2 s for the rest of a group after its first answer. A replica that has not caught up since a start is now
substituted, not convicted, for 40 s more. A message "I am loading" was rejected, since a hostile member would send it too.

## Start headers

A member that lied from its first header had signed no correct root. The initial design has it sign its checkpoint in the
join. Three things made that harder than it looks.

- **A candidate has not executed the checkpoint's height.** If it signed the group's header, a captured group could frame it.
  A start header therefore has no results root, and is valid only as the start of a proof.
- **It could frame a correct host in two ways.** A proof could run from it across an abandoned batch, so evidence may not span
  an abandonment. And after a lost disk, one copy's start header could be paired with another copy's results. So the first
  join only binds the copy. That costs a candidate one more trip through the log, and a spare nothing.
- **Verifying it on every standby** would cost 6,400 verifications for 53 replacements. Up to n - q per group stay unverified
  until a challenge. Those can lie for the price of purgatory, but cannot stop the object.

## Verifications for one exclusion

One exclusion had cost 864 to 5,570 verifications at 40 hosts and up to 49,313 at 400. Those figures were too low: they left
out the epoch's certificate wherever a host fetched it, 14 verifications on each.

| cause | change |
|---|---|
| Every standby verified every inline header, and batches stalled across the epoch change | Members verify the ones that they need. The log does for 60 s after a challenge. A new term restarts the stall delay. |
| Every standby verified each dissenting header, and after 500 ms all others of that checkpoint | None for 4 s, unless a member challenges |
| Every host verified the epoch's certificate | One per domain |

The changes were measured together, on 40 domains of 5 hosts with 3 standbys, 300 objects and 6,000 requests/s. Counters were
sampled every 3 s.

| liar | replicas | verifications |
|---|---|---|
| `wrong-reply` | 53 | 830; 1,060 with the replacement of three slow domains that followed |
| `fork` | 58 | 860 |
| `equivocate` | 61 | 940 |
| `covert-fork` | 57 | **2,620**, from the start of the attack |

`covert-fork` posts invalid signatures for 3 s before it lies, and drew 336 challenges. The cost was first attributed to
their answers, which was [wrong](adversary.md#the-cost-of-excluding-a-covert-liar).

## Simulator seed 680

Its build was older than the commit that skips a dissenter's domain (`339a876`), although it was run later. The seed fails at
that commit's parent and passes at the commit. `HostileAnswersTest.aDomainCannotRepeatAnUnprovableDissentFromItsOtherHosts`
is its test. With start headers such a member is excluded (`NewMemberLieTest`).
