# Attacks within the margins

A model that wrote none of the protocol read the changes of 0.6.0, and wrote behaviors against them. All figures are single
simulator runs of seed 2: one shard of 7 with the default learners, one host a domain, rounds of 50 ms, and the other hostile
domains ranked next after the members. A run without an attack has a median of 170 ms.

## Found and fixed

| behavior | cause | before, at 2b3fee57 | fix | after |
|---|---|---|---|---|
| `feign-overtaken`, 4 members, 40 domains | A member behind the certified checkpoint got 12 s for a gap, "because q others answer without it". Two members stop reporting, a third resigns in the block that certifies a checkpoint, and a learner that has not reported it is promoted. Then three are behind. | The shard stopped for 26 s; 1,003 of 1,420 requests failed | No gap delays a substitution | None of 974 failed; at most 2.2 s |
| `delay-reports`, 3 members, 13 domains, 4,100 requests/s | Three uncertified checkpoints limit a shard to 256 KiB/s, and a member that keeps reporting older ones got 24 s. Correct members also showed `uncertified`. | 50,043 of 82,756 failed, with no substitution | The log does not count checkpoints that all but f holders have reported. Witnesses substitute members that delay a certification. | None of 62,151 failed; substituted after 5.4 s |
| The same, 1 member | Eight checkpoints that are not final limit it too | 4,628 of 50,201 failed | The first of those fixes | None of 82,756 failed |
| Complaints of silent domains, in the state machine | They counted toward a majority of the domains that are heard, but not in its base | 13 hostile domains and 1 correct witness could substitute a correct member | Only heard complainants count | 14 correct witnesses are needed |

Substitution alone would not have fixed the throttle: members can lag by 4 s unprobed, which is four checkpoints. The first
version of that rule counted reports in the witness's own feed. It worked with 13 domains and not with 40, where a majority
needs witnesses without a copy, so the validator now counts them.

## Found and open

| behavior | result | why it is not fixed |
|---|---|---|
| `delay-replies`, 3 members, 40 domains | The median is 1,575 ms, with no failure and no substitution. With 13 domains the holders' own witnesses are a majority, and substitute them after 4 s. | A stall takes 8 rounds, and a vote is late 12 rounds later. Twice the median would need margins of about two rounds, which slow correct hosts exceed. |
| `withhold-in-turn`, 7 members, 40 domains | Four substitutions, until 10.7 s; 283 of 735 requests failed | A learner that behaves cannot be told from a correct one. Each substitution takes 2.2 to 2.8 s when only headers are withheld. |
