# Documented limits, decided again

A model compared each limit with the code of 0.3.0, by reading. A limit is a bug if it loses confirmed data, gives a wrong answer or opens a serious hole with at most f faulty domains.
A domain that has lost state or has a wrong clock counts as faulty.

## Bugs

| limit | decision |
|---|---|
| Wrong clocks step log time even if the managers restart one at a time | [Fixed](bugs/rolling-restart-steps-log-time.md) |
| Hostile domains and one wrong clock stop a running cluster | [Fixed](bugs/hostile-clock-reports.md) |
| A rollback of disks and clocks gets correct domains excluded | [Fixed](bugs/lost-history-higher-views.md), unless the histories' view numbers meet |
| A restart voids evidence about the order | [Fixed for failovers](bugs/failover-voids-evidence.md), open for cold starts |
| P1 does not hold for a captured group, and four hostile members of seven leave one correct holder | Bugs, since the brief's P1 has no such exception |
| P4 depends on purgatory and transfer times that hostile domains control; pauses and floods get correct hosts sanctioned | Bugs, since the brief names these faults |
| A service jar escapes its limits, or differs between hosts through a call that the manager can intercept | Bugs |

The [known issues](../docs/known-issues.md) say which cases of the last four are open. Everything below stays a limit.

## Disks and keys

| limit | reason |
|---|---|
| A rollback of more than f domains loses writes and forks the log | Beyond the bound. The rolled-back hosts have the same inputs as after a power loss at the time of the copy, from which they must continue. |
| A store whose last group is damaged together with its seal, or whose end is lost, looks older and not damaged | Those bytes are what a torn write leaves, which must be discarded. Syncing the seal would move the ambiguity to the seal, at twice the syncs. Every restarted host already assumes an old disk, so this is one domain's rollback. `SegmentFiles` syncs the directory after it adds or removes a segment. |
| An exclusion's record is lost with all disks that hold it | A correct corroborator has it on a majority of its standbys before the exclusion, and `EvidenceRepair` then copies it to every standby. If the other f corroborators are hostile, that domain's loss is fault f + 1. The excluded domain is guilty in any case. |
| Block records are lost if all their holders restart | A liar can then go unproven, which P3 allows. No result depends on a block record. |
| A manager that is resumed from a memory snapshot, or has faulty memory, signs evidence against itself | It is faulty: it signs what a liar signs, and the record verifies. Any check before the signature can precede the snapshot. A pause is safe. |
| Two machines run with one host key | They are one host that tells its domain's standbys different things, which is a compromise. Each draws its own boot ids, so their blocks alone are no proof. |
| Leaked keys of more than f domains of one old epoch certify a false chain | Beyond the bound of that epoch. A verifier that has only the genesis file cannot tell the chains apart. Erasing keys at each epoch would need forward-secure signatures. |
| A well-formed lie from its own domain, or a wrong checksum, stops a manager | The first needs a compromised domain. The second is a crash in place of a wrong answer, and the host restarts with an empty store. |

## Clocks

| limit | reason |
|---|---|
| More than f domains that start together with clocks up to 15 minutes ahead step log time | Beyond the bound, and they have the same inputs as after that much downtime. Clocks that lose a downtime hide it for the same reason. |
| Such clocks also step it if they were implausible at the hosts' starts, even one at a time | That is how NTP reveals a downtime after a boot without a hardware clock |
| Log time slews by 1% toward the clocks of more than f domains | It has no other source of time |
| After over 15 minutes of downtime the cluster refuses requests | A refusal is no wrong answer, and [either guess can be one](log-time.md) |

## Operators

| limit | reason |
|---|---|
| Restores, stale backups, `--resume-after-state-loss`, `--trust-members` and a shorter retention drop writes; a domain can be removed without evidence | Each is an explicit order of the operators, who are trusted. None happens by default. |
| The upgrade from 0.1.0 drops writes after its backup | That release cannot be changed. The procedure stops its clients first. |
| An old and a restored cluster both approve a fill | They are two clusters, and no client accepts receipts of both. A restore must work when the old one is unreachable, and cannot tell that from its destruction. A check of reachability would not close this, and would forbid rehearsals. |
| A retry executes again after an export and import | The import is a new cluster, and its objects can differ, so stored results have no position there. Claims and reversals are recognized by their ids, and a repeated `register` changes nothing. `restore cluster` keeps the results, so use it for a service without such ids. |
| An idempotency key's reuse on another object is not reported | That is another request, and it executes once with its right result. Nothing is promised across objects. |
| A claim from 0.1.0 is approved again with another quantity | That release stored no quantity. The repeat takes no fill, and refusing it would deny true repeats. |
| A private key of 0.1.0 can pass as a public key | One in 16 is a valid public key, so no check can tell. Nobody can sign for it. |
| Removing one signer of twins cancels a pending exclusion | Otherwise a retired key could exclude a cleaned domain. P3 does not promise exclusions. |

## Clients and services

| limit | reason |
|---|---|
| A request can execute with an invalid signature | A correct voter has checked a tag that only the holder of a session can make, and the client's key has signed that session. So the request is the client's own. Only proof to a third party is lost, which [costs a verification on every member](request-authentication.md). |
| A dispenser can use up a prescription's claims | It can use up the fills too. Each claim names its pharmacy, whose key can be revoked. |
| A liar's invented state hangs the service on a verifier, which then judges no wrong execution | The prescription service is not affected: its loops and lengths are bounded on any state. A jar's loops are metered, so it must pass unchecked state to one JDK call that does not return. A thread cannot be stopped, and starting further ones would give the liar every core. Only a separate process for services would close this. |
| A jar that hangs in a JDK call stops its object, and one that depends on mutable fields gets correct domains excluded | The service is trusted code, and determinism cannot be decided for it. Its hosts sign what liars sign. |
| Evidence and probes show request data to other domains | P3 needs evidence that others verify. Thirteen of 40 domains already have a member in 95% of the groups of 7. |
| A record needs the `audit` role to export, and the service's code to verify | It holds patient data. Anyone can verify it once it is exported. |
| Disks and backups are not encrypted, monitoring is not authenticated, and jars have no sandbox | Nothing is promised about confidentiality, and operators sign every jar |

## Availability

| limit | reason |
|---|---|
| The log stalls if f domains withhold blocks while a correct one is down | That is f + 1 faults. If 2f domains could commit, two sides of a partition would, each with the f hostile ones. |
| Members that answer just in time slow a group without a sanction, and late or draining members have no deadline | They look like correct members on a slow network. A lower tolerance would sanction 2 s pauses. |
| The 30 s of P4 exclude detection and stalls of the log; a refusal is not certified | Nothing can be decided or certified without a quorum |
| Automatic exclusions stop at f | A further liar is beyond the bound, and more likely a nondeterministic service |
| P2 counts the current view, and purgatory is one state of the log | Other replicas sign no new height. All correct managers have the same purgatory, so it is that of their majority. |
| An anonymous attacker with many addresses takes spare loop time and the memory for large client messages | Both are bounded, and blocks and groups have higher classes. Such an attacker can also fill the network. |
