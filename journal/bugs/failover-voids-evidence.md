# Hostile domains and one correct failover voided order evidence

**Found by** the model that made [boot ids the sign of a rollback](rollback-evidence.md). An attacker can cause the failover, by cutting off a validator for 1.5 s.

**Cause.** Every election drew a new boot id, and the log took each for a possible rollback. But a successor that a recovered majority elects knows every block of its domain.

**Fix.** The lower 32 bits of a boot id change only in a cold start. The proposal carries them to the successor, and `Restarts` compares only them.
Reading them from the predecessor's last block would hide a cold start that had created no block yet.

**What remains.** The attack works around a correct domain's cold start, which the network cannot cause. `CorroborationTest.hostileBootIdsAroundOneCorrectColdStartVoidNoEvidence` is an expected failure.
No rule of the log can fix that, because these two runs have the same log and the same header:

1. f hostile domains feign cold starts beside a correct one. One of them has signed a wrong order.
2. The same f + 1 domains are correct, and their disks are rolled back. With f others, which are hostile and keep their boot ids, they had committed that order. The last f were cut off.

A history id in each header does not help: the histories have the same id up to the fork, and a header precedes the discovery of its own loss. The header would have to carry a certificate of its order, so every receipt would wait for one.
The log keeps the choice that excludes no correct domain.

**Cost.** One field of `Proposal`, which 0.2.0 ignores, and a rule of protocol version 3. Two ballots between cold starts have one boot id with probability 2^-32, which is harmless while their rounds increase.
Managers that are resumed from memory snapshots and then fail over no longer renumber the views.

**Tests.** `FailoverClockTest.simultaneousFailoversDoNotRenumberTheViews` and `CorroborationTest.hostileBootIdsAroundOneCorrectFailoverVoidNoEvidence` fail without the fix. There is no reproduction script.

## Why it stays

The remaining case moved from the known issues to the threat model, because it breaks no promise. Its only effect on the log is that `Restarts` renumbers the views, with the same members, and that
`Exclusions` ignores corroborations of order evidence about earlier views.

| promise | why it holds |
|---|---|
| P1 | A receipt needs more than f domains, and no correct one signs a wrong order. The argument does not use exclusions. The liar was among the f hostile domains before, and stays among them. |
| P2 | The renumbering changes no member and no purgatory entry. |
| P3 | It limits when a domain is excluded, and no domain is. It does not say that a liar is excluded: the liar could have stayed silent. |
| P4 | No replica is convicted. A liar that withholds its right headers is displaced by complaints, as a silent member is. |

Each use needs a new cold start of a correct domain, and evidence of a wrong execution still counts.

**Rejected: purgatory for such evidence.** In run 2 the signers are correct, and their headers of the lost history stay valid for ever. Whoever kept them could put those f + 1 domains in purgatory again
and again, unless the log remembered each header. A liar would lose 30 s, which it also loses by being silent.

## Review

By a model that wrote neither the code nor the proof. **Agreed: it breaks no promise.** `Exclusions.maySpanRollback` drops only corroborations with an order view,
and `Restarts.scheduleRenumbering` consumes the restarts. P3 does not promise an exclusion. A liar that keeps its seat still cannot complete a receipt.

## The liar now loses its member

A later model objected that run 2 is outside the fault model, and proposed to remove the signer's member without an exclusion. That is built.
A contradicting header from before the restart is relayed and verified as before, and each verifying domain then submits a complaint about that replica id. A majority of them displaces the member and puts its host in purgatory.

| option | outcome |
|---|---|
| Exclude, as the expected failure demands | Runs 1 and 2 have the same log and the same evidence, so that excludes a correct domain in run 2. P3 promises that no correct host signs evidence, whatever happens to its disk, and `RollbackTest.receiptsOfTheLostHistoryExcludeNobody` checks it. |
| Exclude if more than D − Q domains continued without a cold start | Right for a rollback alone, because the holders of the lost history do not continue. Wrong in run 2, where the f hostile domains continue in both histories. |
| Removal at once, with the last such view of each domain in the log | After a real rollback it removes correct members without substitutes, and needs new state |
| Slow complaints, which cause no purgatory | Tried. A withholding member then escaped purgatory by lying, and `StagedAttackTest.aPinnedCheckpointDoesNotMakeHeadersOfAnObsoleteViewValidAnswers` failed. |
| Complaints about the replica id | Chosen. No rule of the log changes, the member stays until a substitute is ready, and a replay has no effect because the id has left the view. |

`LieBeforeRestartTest` fails without the fix. It also checks that a header under another member's replica id displaces nobody.
The expected failure stays, because the liar's domain is not excluded. Without a spare domain the member stays too. After a real rollback, each correct member that signed in the lost history can be displaced once, and its host then loses its learners to purgatory.

## Second review

By another model, from reading. **Accepted, as a choice between two promises.** Runs 1 and 2 have the same log, so no rule excludes the liar and spares every rolled-back domain.
Run 2 needs the old disks of f + 1 domains. Without that fault the exemption could be deleted, but a mistaken restore would then exclude correct domains, which is worse than a liar that only loses its member.
The one fix for both is the rejected certificate of the order in each header.

## Third attempt

By another model, on paper. Nothing was built.

| option | outcome |
|---|---|
| Count evidence about heights that were ordered well before the restart, which both histories share | Sound, but it needs each object's height of some commits ago, and gains nothing. The attacker sees the correct domain's cold-start queries before its first block, and lies about the heights of those commits. |
| Require more than f + 1 cold starts | A fork needs only 2Q − D domains that sign twice, which is f + 1 of 40. If only those restart, nothing is renumbered, and their headers of the lost history exclude them although they are correct. |
| Let the accused show a certificate of the lost history | A correct signer lost it with its disk |
