# Quarantine, attribution and rebuilds

A model tried 0.5.0 as a security team would. Its only one-person action, `drain`, was cancelled by the flagged host. One
domain sent 56,906 false complaints and forged evidence for five minutes, and nothing named it. Every pharmacy needed the
operators' quorum. The rules that resulted are in [the manual](../docs/incidents.md).

## Delegated keys

| option | outcome |
|---|---|
| A threshold of one for some actions, in the operators' sequence | Rejected. Each recorded change invalidates prepared restores, and a thief could fill the ledger or the validators' four queue positions. |
| A new message and payload section | Rejected. It repeats fragments, submission and every reader of the history. |
| **An operator change with a `delegate_key`** | Chosen. Each key has its own sequence, rate and queue position. The sequence is a length of the history, so a key that is removed and added again replays nothing. |

Five readers took `operator_sequence` to mean that the clients may have changed, and now add the registrars' count. A
prepared `update_client` carries the whole entry, so it would have undone a registrar's revocation; the log refuses that.

## Quarantine

- It is stored apart from purgatory, whose entries the log shortens and overwrites.
- The first plan quarantined exactly the named host. A hostile standby can forge its domain's feed, list itself as a
  candidate, and download state from the other hosts. So a standby's quarantine covers its domain.
- Dropping every frame would make a quarantined correct host useless as a last source. One filter in `Outbox` passes only
  the fields without request data, so a new kind of message is withheld by default.
- Evidence still passes. A thief could otherwise keep f + 1 domains from corroborating, and the accused has its data.
- A slot that waits for all copies can be held for ever by hostile domains that refuse theirs, so after 15 minutes f + n
  suffice. Counting domains alone let a thief stop a shard without learners, so each shard must keep q copies.
- A test expected three quarantines to be accepted among ten domains during `steer-placement`. The log rightly refused:
  three hostile domains had made themselves unavailable, which left four. The test now asserts that.

## Attribution

With f + 1 reporters, one correct report lists a domain. So each local detector must never name a correct one, and only
repeated forgeries and a second restriction for flooding qualify. False accusations need no report, because the log has
the complaints. Without an abuse the log gets no record, and the state machine scans the members once a second.

Withholding took four attempts:

| signal | outcome |
|---|---|
| A substitution by a majority of witnesses | Rejected. A ramp without an attack on 400 machines had 24 such view changes (d5710d06). |
| One host in purgatory for complaints | Built, and replaced by two hosts: one very slow but correct machine was convicted in two of three of those trials. Soon afterwards, lateness stopped causing purgatory in shards with learners. |
| Timely reports without votes | Not built. Hostile proposers can withhold every batch from a correct holder, and a host has too few proposers for f + 1 of them to agree. |
| **No checkpoint report for 34 s from a running host** | Chosen. It names `silent`. It misses the behaviors that keep reporting. |

Seconds from the attack to the first alert that names the domain, with a real Prometheus (5 s intervals), 7 domains, 50
requests/s and two behaviors in each run. Two such clusters shared four cores of a busy machine. Each cell is one run, at
86bdf155, except the times of `withholding`. No alert named a correct domain.

| behavior | alert | seconds |
|---|---|---|
| `wrong-reply`, `equivocate`, `fork` | Exclusion | 5, 4, 6 |
| `false-accuse`, `frame` | `invalid_evidence` | 9, 10 |
| `flood`, `valid-flood` | `false_accusations`; for `flood` also `flooding` | 34, 34; 44 |
| `steer-placement` | Purgatory | 20 |
| `silent`, `stall` | None at first; `withholding` with the last signal above | 45, 40 |
| `slow`, `withhold-replies`, `withhold-data`, `corrupt-snapshot` | **None** | |

With both floods, 7 timed requests got no receipt. No other run had such a request, although five had preload requests that
timed out and were repeated.

## Trials

| trial | result |
|---|---|
| `bin/incident-trial`, 100 requests/s (d61bb080) | The alert came after 32 s, and after 11 s in a run that failed for an incomplete installation of Alertmanager 0.25. The quarantine was certified within 2 s of the alert. The command took 1.7 s. None of 15,000 requests failed. |
| `bin/ansible-trial ... rebuild`, 5 domains, 50 requests/s (d61bb080) | All were rebuilt in 466 s, with one injected failure. None of 30,000 requests failed; the slowest took 2.1 s. The audit could not connect, because the checker ignored `epochs.json` and no key of the genesis file was left. With that fixed it found no violation, but one domain had been in purgatory: the playbook repeated the installation between the change and the start. |
| The same, with the start right after the change | Passed in 384 s of rebuilding, without purgatory. None of 21,000 requests failed; the slowest took 335 ms. |
| `bin/incident-trial ... silent` (cc381c83) | The alert came after 45 s, and every step worked. The 160 s of load ended before the last step, so the trial failed without checking its history. |
| Seeds 1,000,001 to 1,000,060 (d920ffab) | All passed, with 140 starts and ends of quarantines |

## Not done: compaction of the membership

Replaced keys still fill the membership after about 30,000 rotations. Dropping a removed host's name and key only moves
the limit to 65,536 indexes. Reusing indexes breaks the rule that an index has one key for ever, on which receipts,
evidence and both verifiers rely. That needs its own design.
