# The latest epoch is part of the trust anchor

## Problem

A certificate is checked against its own epoch's keys, and those keys outlive the epoch. Three tests showed forks that were accepted: [after growth](bugs/certificates-before-growth.md),
[by retired keys](bugs/retired-keys-fork-epoch.md), and [by restored machines](bugs/old-data-after-growth.md). A fork was rejected only if f had risen, and only some commands saved `epochs.json`.
So a Java client or `cordon status` that had seen the true chain started from the genesis file again the next day.

## Options

| option | outcome |
|---|---|
| Reject every fork from the known chain | Chosen, for records, backups, merges into `epochs.json` and a manager's stored log. The records of a history that a rollback lost then need that history's epoch file. |
| Every client saves each epoch that it learns | Chosen |
| An unusable default epoch file is an error | Chosen. A warning let a damaged file switch the check off. |
| Retired keys do not count toward a receipt's time limit (R13) | Chosen. Before, they could sign for any later date. Clients already enforce a limit that implies it, so it rejects no receipt of theirs. |
| Reject a receipt whose signers are within a later f (R15) | Chosen, with the option of [unendorsed receipts](bugs/forged-stored-receipts.md). Genuine receipts of f + 1 domains need it once f has risen, also through a readmission. |
| Reject a receipt that has too few signers without the retired ones | Receipts have exactly f + 1 domains, so one exclusion or replaced host would invalidate every receipt that it signed |
| Reject an exclusion record whose epochs the epoch file lacks | An outsider could verify an exclusion only after the operators vouch for it, against P3. Records of the three releases that were stored with only a genesis file would fail. The verifiers print `known_epoch` instead. |
| Anchors expire after a period | Growth within the period leaves the same gap, and every client that was offline for longer needs an operator |
| Keys for each epoch, erased at its end | Not built. It helps only if no copy of an old key survives anywhere in a domain. Hosts must be able to return with an old disk, and the attacker holds every disk of its domains. It would protect no earlier record. |

## What remains

Let a be the last epoch of a party's anchor, and f(e) the bound of epoch e.

**Claim 1.** Suppose that, for each e ≥ a, the attacker has epoch e's keys of at most f(e) domains. Then the party accepts no fork, whatever happened to earlier keys.

Up to a, rule E3 fixes every epoch's last statement. By induction, each later one needs f(e) + 1 domains of the true epoch e, so a correct one attested it. An exclusion is part of a membership, so no forged exclusion verifies.
A client takes views only from a certificate of its chain's last epoch, or the statement that started it (`VerifiedState.checkLatestEpoch`), so P1 holds for it.

**Claim 2: an outdated anchor has no fix.** Let four domains grow to thirteen, and consider a party that has only the genesis file.

- In run A the cluster never grew, and all four domains are correct. The party must accept their receipts and exclusion records, or the service answers nobody.
- In run B it grew. The four are hostile, which is within f = 4, and run the correct program from their disks of epoch 0. The network delays the other domains' messages.

The party's files, clock and messages are the same in both runs, so it decides the same, and in B it accepts a fork. The run uses only the correct program and old disks, so the argument holds for every protocol that lets f rise.

**Claim 3: restored machines have no fix.** In run C the four are correct, return to whole-machine snapshots of epoch 0, and are cut off. Each has the inputs of run A after a power cut, where it must continue. So it continues in C.
A client whose anchor is later rejects them, and a machine that gets the later `epochs.json` does not continue (`HistoryConflictTest.oldDisksOfFDomainsWithTheLatestEpochFileDoNotContinueAnEarlierEpoch`).
If the transport accepted epochs from unknown peers, the fork would end sooner without a partition. That was not tried, and prevents nothing in run C.

**Claim 4: a forgery within an ended epoch needs too many domains.** With the latest anchor and no option, let F be the largest f from epoch e on.
A receipt of epoch e needs keys of more than F domains (R15). A backup or a list of client names is refused unless f(e) = F, and then needs the same. So the attacker has compromised at least a third of the cluster
at its largest size since then, although perhaps one domain after another. Removing a domain does not take its keys from the attacker.
Such a receipt claims a time at most 70 s after the epoch's end (R13), and by claim 1 no client returns it. This is the one case that erased keys could narrow.

## Receipts across a readmission

One exclusion of 40 domains lowers f to 12, and the readmission raises it to 13. Records kept 13 domains, so R15 [rejected 1,108 of 1,244](independent-checks.md) genuine receipts.

| option | outcome |
|---|---|
| Keep all f + 2 domains that the client has verified | Chosen, as format version 4. It adds at most 249 bytes, and covers three simultaneous exclusions of 40. |
| Accept f + 1 or f + 2 in version 3 | Earlier verifiers would report a surplus signature, and not a newer format |
| Exempt a readmission from R15 | Unsound. The attacker can then hold 13 domains that were all active in the earlier epoch, which suffice to forge its receipts. |
| Count excluded domains in the f of a receipt | [Built later](bugs/receipt-after-readmissions.md), as format version 5. After 13 exclusions each receipt needs 14 of the 27 remaining domains, and not 10. |

## Expiring anchors

The review below suggests that anchors expire after a period T, and that a rise of f waits for T. It was examined for each party, and not built.

**An offline verifier cannot reject the fork.** Its verdict is a function of the genesis file, its epoch file, the record and its clock.
The record of `aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile` follows the true chain to epoch 1, in which f is 1, and ends that epoch with an exclusion that two domains attest.
Signatures are deterministic, so a cluster with the same keys that really excluded that domain, and never grew, exports the same bytes. P3 requires an outsider with only the genesis file to accept those, at any later time,
as `test-vectors/real-exclusion` checks for a released record. The inputs are equal at every time, so a verifier rejects both records or neither. An expiry rejects both after T, and a fresh anchor could come only from the operators.

**A client cannot either, while it works with any clock.** In run A of claim 2, let its anchor be a minute old and its clock be any amount ahead. It must be served. In run B, let the anchor be older than T and the clock be right.
The hostile domains report the log time of run A. The client's files, clock and messages are equal in both runs. So an expiry needs all of these changes to the promises:

- Clients have trusted clocks.
- A client that was offline for T, and every client after a downtime of T, needs an operator.
- Every `add_domain` or `readmit_domain` that raises f waits for T. Delaying only f is not enough: the promises count a third of the domains that exist.

With them, a fix for clients is possible. Without them none is.

**Restored machines** are run C. `oldDisksOfFDomainsDoNotContinueAnEarlierEpoch` cuts them off, and restores disks that are seconds old. So no message and no expiry can distinguish it from a power cut of the two-domain cluster,
after which the log must continue. Older snapshots already have an expiry: with right clocks, a downtime of over 15 minutes leaves log time unconfirmed, and every object refuses requests until operators confirm it.
A restored machine now also [waits for NTP](bugs/saved-clock-hides-downtime.md#other-supervisors) under any supervisor, if it has had NTP.

## Tests

The vectors in `test-vectors/generated/retired` run in both verifiers. `RecordVectorsTest.aForkByDomainsThatWereRemovedInTurnIsRejected` now passes.
`RecordVectorsTest.aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile` and `HistoryConflictTest.oldDisksOfFDomainsDoNotContinueAnEarlierEpoch` are runs B and C, and stay expected failures.

## Review

By a model that wrote neither the code nor the proof. **Agreed: the three cases need more than the stated faults.** Each needs the keys or old disks of more than f(e) domains of one epoch e.
With a fixed set of domains, of which at most f are ever compromised, exclusions never cause that. Two statements go too far:

- **Claim 1** holds for forks, as `verifyCommonPrefix` and `checkLatestEpoch` show. It does not protect P3 from earlier keys. Corroborators accept an order contradiction with any ended epoch's certificate unless f has risen,
  so the attacker of claim 4 gets a correct domain excluded in the true chain. `EvidenceVerifierTest.retiredKeysDoNotFrameACorrectHost` shows the acceptance, and the threat model now says so.
  Corroborators could require current keys, if accusers renewed their certificates after each epoch change. [They now do](bugs/retired-keys-frame-domain.md).
- **Claim 2** holds only for anchors that never expire. If they expired after a period, and a rise of f took effect only after that period, the party of run B would refuse. That is costly, but possible.

Claims 3 and 4 agree with the code.

## Review of "Expiring anchors"

By a model that wrote neither the code nor the proof, from reading. **Accepted for restored machines, and for growth after which f reaches an earlier epoch's quorum,** as from 4 domains to 13.
**For a small rise of f, a fix is left to try.** The verifier's argument assumes today's rule that f + 1 domains end an epoch. The expected failure forks an epoch of six domains with two keys, and f later rises only from 1 to 2.

If a quorum Q of the epoch had to attest its last statement, that record would be invalid, and a genuine one would differ from it. A fork of 39 or 40 domains would then need a cluster of about twice the size.
That needs no clock and no operator, because the log already needs Q domains. The genesis file would have to state the rule, since released records have f + 1 attestations.
Each epoch would take Q signatures, and its validators would have to stay until they have signed. It stops forged epochs and exclusions. A receipt within the outdated epoch still needs only f + 2 keys.

## A quorum ends an epoch

The review's fix is built, for genesis files of version 5. It matters without growth too: one exclusion of 40 domains lowers f to 12, and after the readmission 13 hostile domains could fork that epoch for any party with an older anchor.
Now they would need 26 keys, which f reaches at 79 domains.

| threshold | outcome |
|---|---|
| Q | Not live, on paper. Hostile domains complete the certificate in private and show it only to a correct domain that the commit removes, which then stops before it has attested. The other Q - 1 can never end the epoch. |
| Q less the number of departing domains | The forger chooses that number, up to Q - f - 1 |
| Q - 1, with at most one running domain that departs | Chosen. The log already limited a change to one domain, unless it has `--allow-loss`. Domains that are down can still be removed together, since they are among the f. |
| A majority of the domains | On paper, as live, with six departures of 40. It protects only up to 64 domains. |

Two liveness bugs showed in the first version, and `EpochQuorumTest` failed for each:

- Hostile domains can create blocks and withhold valid attestations. With two correct domains down, the DAG then grew without a commit, and so without pruning. Validators now stop 64 rounds after the decision, and the epoch ends when a domain returns.
- A domain did not count the attestation in its own announcements. Exactly Q - 1 correct domains, all in a cold start, then each had one too few. The same was possible with f + 1.

**Cost.** An epoch change of 40 domains has 26 signatures in place of 14, in each chain, record and verification. After 1,000 changes, `epochs.json` has 5.2 MB, so `ReceiptSizeTest` allows 5.5 MB in place of 4. The epoch ends at the 26th domain's attestation. All are sent in the round after the commit.
With f hostile domains and two more that are down, it waits for one of those, as the log does if the hostile domains are silent. Nothing was measured on 400 machines.

**What remains.**

- Upgraded clusters keep f + 1, so `aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile` stays an expected failure. Their released records must verify with the genesis file alone, and a forger would fork before any epoch that states a new rule.
  Such a rule would protect only anchors from after the upgrade, and every client and verifier of 0.4.0 would reject the next epoch (C4). A restore into a new cluster gives the new rule. [0.6.0 states it](bugs/outdated-anchor.md#commands-and-upgraded-clusters) for those anchors.
- Within its anchor's last epoch, a party still accepts certificates of f + 1 domains and receipts of f + 2, or of the count that includes excluded domains. So growth that raises f by two still needs a new `epochs.json`. For clients, [0.6.0 closes this](bugs/outdated-anchor.md).
- Claim 2 holds where f reaches an earlier Q - 1, as from four domains to seven.

**Tests.** The vectors in `test-vectors/generated/epoch-ends` run in both verifiers.
