# Attacks within the margins

A model that wrote none of the protocol read the changes of 0.6.0, and wrote behaviors against them. All figures are single
simulator runs of seed 2: one shard of 7 with the default learners, one host a domain, rounds of 50 ms, and the other hostile
domains ranked next after the members. A run without an attack has a median of 170 ms. "Slowdown" is `--cpu-slowdown`.
Most runs used a scratch driver without the final read-back, so their counts differ a little from those of `attack`. No run
had a wrong result or a wrong exclusion.

## Found and fixed

| behavior | cause | before, at 2b3fee57 | fix | after |
|---|---|---|---|---|
| `feign-overtaken`, 4 members, 40 domains | A member behind the certified checkpoint got 12 s for a gap, "because q others answer without it". Two members stop reporting, a third resigns in the block that certifies a checkpoint, and a learner that has not reported it is promoted. Then three are behind. | The shard stopped for 26 s; 1,003 of 1,420 requests failed | No gap delays a substitution | None of 974 failed; at most 2.2 s |
| `delay-reports`, 3 members, 13 domains, 4,100 requests/s | Three uncertified checkpoints limit a shard to 256 KiB/s, and a member that keeps reporting older ones got 24 s. Correct members also showed `uncertified`. | 50,043 of 82,756 failed, with no substitution | The log does not count checkpoints that all but f holders have reported. Witnesses substitute members that delay a certification. | None of 62,151 failed; substituted after 5.4 s |
| The same, 1 member | Eight checkpoints that are not final limit it too | 4,628 of 50,201 failed | The first of those fixes | None of 82,756 failed |
| Complaints of silent domains, in the state machine | They counted toward a majority of the domains that are heard, but not in its base | 13 hostile domains and 1 correct witness could substitute a correct member | Only heard complainants count | 14 correct witnesses are needed |
| `false-rates`, in the client's unit test | A shard's rate was the median over every host that sent a receipt, verified or not, asked or not | 130 hosts made a client stop the rotation of a busy shard. Four domains in the simulator were too few. | Only hosts with a verified receipt count | The rotation stays |

Substitution alone would not have fixed the throttle: members can lag by 4 s unprobed, which is four checkpoints. The first
version of that rule counted reports in the witness's own feed. It worked with 13 domains and not with 40, where a majority
needs witnesses without a copy, so the validator now counts them.

**Cost.** With pauses beside `slow+valid-flood+withhold-data+withhold-replies`, in 7 domains at a slowdown of 4, twelve seeds
failed 993 requests before the first four fixes and 1,297 after them. Seven seeds were worse and five better, with 33 to 214
failures each, so this shows no clear effect. The throttle also kept hostile members from outrunning a correct one.
`outrun-members` with 4 members and learners failed no request and removed no member without it, at no slowdown.

## Found and open

| behavior | result | why it is not fixed |
|---|---|---|
| `delay-replies`, 3 members, 40 domains | The median is 1,575 ms, with no failure and no substitution. With 13 domains the holders' own witnesses are a majority, and substitute them after 4 s. | A stall takes 8 rounds, and a vote is late 12 rounds later. Twice the median would need margins of about two rounds, which slow correct hosts exceed. |
| `withhold-in-turn`, 7 members, 40 domains | Four substitutions, until 10.7 s; 283 of 735 requests failed | A learner that behaves cannot be told from a correct one. Each substitution takes 2.2 to 2.8 s when only headers are withheld. |
| `exploit-margins+valid-flood`, shards with 1 to 4 members, 19 domains, slowdown 4, random learners | 9 rounds a second, a median of 2,578 ms against 192, and 110 of 2,776 failed. Nobody was substituted. This is the strongest attack, and `scenarios/reference/exploit-margins.jsonl`. | The margins are counted in rounds, so a slow log turns them into timeouts. `valid-flood` alone had 1,082 ms and no failure. |
| `lengthen-rounds`, 19 domains, slowdown 8, one correct domain at 16 | 5 rounds a second in place of 11; a median of 530 ms against 372. With equal machines, 18 in place of 20, but 9 in the first 40 s of the validators' processes. | By design, f requests can select the slowest correct validator's. Ignoring it would let `shorten-rounds` leave that one behind. |
| `attract-requests`, 2 members and 11 learners of 28 holders, 820 requests/s, slowdown 3 | A median of 845 ms against 303, with no failure. Hostile hosts returned 59% of the receipts. Capping the weights at their median changed little: 902 ms before, 852 ms after. | The guess was that the clients' median, and so the hedge delay, follows the hostile hosts. Seven scripted hosts did not confirm it: the client suspected the three hostile ones in all three variants. It needs busy correct hosts. |
| `drop-requests`, the same cluster | 86 of 23,731 failed, with the busiest host at 85%. With 3 members, 116 of 16,912, and none at a slowdown of 2. | Not analyzed |

## No harm

| attempt | result |
|---|---|
| `steer-substitutes`, 3 members, 40 domains; with `delay-replies` in 19 domains at a slowdown of 4 | No correct member left. The first had a median of 220 ms. |
| `shorten-rounds`, 19 domains, slowdown 8, three correct domains at 16 | 13 rounds a second; no purgatory and no substitution |
| A split beside `delay-replies`, `delay-reports`, `feign-overtaken` or `withhold-in-turn`, 19 domains | The child had members 0.3 to 0.4 s after the split. Only the last failed requests: 95 of 963, in its two substitutions. |
| `exploit-margins+wrong-reply`, 19 domains, slowdown 4 | Five liars were excluded 2.5 to 3.1 s after their restart, in four epochs within 0.6 s. No request failed. |
| Having a correct domain restricted: `mixed`; `wrong-reply+fill-probes+false-endorse+frame`; `exploit-margins+false-witness+steer-substitutes+false-accuse`. Four or five hosts a domain, slowdown 10, 30 to 45 s. | No correct host restricted a correct domain, in these or any other run of the driver, which checked every 100 ms. The last slowed the log to 4 rounds a second, mostly within those first 40 s. |

On real processes at 087bd2f5, with 2 hostile domains of 7, groups of 6 and 50 requests/s, `exploit-margins`, `feign-overtaken`,
`delay-reports` and `withhold-in-turn` each failed none of 950 requests. The longest outage was 1.9 s, under the last.

## Only read

- **Bundled votes.** The digest covers the whole encoded bundle, so a hostile copy cannot replace it. Serial numbers only
  rise, so a sum cannot match with a later replica. One changed replica voids a host's whole vote, which is then repeated.
- **Epoch confirmation.** f reports cannot reach the count, and the lifetime runs on the client's own estimate of log time.
- **The limits on proofs, transfer pacing and the repair budget** got no new behavior. The default copies need no proofs,
  and the simulator's states are too small for a transfer's rate to matter. The quota of handshakes is outside the simulator.

`withhold-data` and `starve-members` send their batches to no correct learner. With 40 domains, their batches then often
lack f + 2 voters, and those attacks are weaker than in small clusters. `steer-substitutes` includes the learners.
