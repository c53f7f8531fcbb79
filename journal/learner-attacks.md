# Attacks on learners, in the simulator

A review of the learners' first draft listed runs that would break it, by reading alone. A model that had not written the learners then ran them against whole nodes.
No run lost a write or gave a wrong result. Four faults of availability were fixed, and two are open.

`RankedCluster` pins the ranking, so that a test chooses which ranks are hostile. It has one host a domain, 50 ms rounds, 40 requests/s and a state of 1.2 MB.
Events cost no processor time, so all times are simulated and are those of the protocol's timers. Each is of one seed.

## Two copies of every receipt

`RECEIPT_HAS_TWO_COPIES` (`CopyChecker`) requires the order entry and the batch of each height up to the last receipt, or a later snapshot, on the durable stores of two correct hosts.
Then the correct hosts without any one of them can rebuild every receipt. It does not require two *complete* copies: under attack, endorsers without a state hold the newest batches.

- It follows each write as it becomes durable, instead of scanning the disks at each step. It checks at a receipt, at a deletion and at a compromise.
- An injected disk loss removes no holder. Subtracting the losses from the two would have switched the check off for the rest of most runs.
- It does not verify a snapshot's chunks, or look for the clients' configurations.
- With `RetirementPolicy.isDeletable` always true, `RetiredCopyTest` breaks it. So does settling with one copy, which `COPIES_BEFORE_SETTLING` now reports first.

## Thirteen of 40 domains hold the whole group

`LostGroupTest`: they have the first 13 ranks, so seven members and six learners. Before they erase, they get receipts for batches that only two correct learners have.

| attack | first receipt | seven new members | 20 copies | a new checkpoint settles | failed requests |
|---|---|---|---|---|---|
| Erase and stop | 4.3 s | 4.1 s | 4.7 s | 24.4 s | 0 |
| Erase and restart | 1.6 s | 16.6 s | 17.7 s | 1.9 s | 0 |
| Withhold everything but blocks | 12.1 s | 6.6 s | 7.0 s | 11.4 s | 353 |
| Ignore clients | 1.7 s | They stay | They stay | 1.9 s | 0 |

These are of 223fd091 with the fixes below. Withholding takes two rounds of probes, because the first promotes the six hostile learners.

Two figures had been far lower on top of 15545488. Both causes were found later, and are fixed:

- **Settling after the stop, now 4.8 s.** New learners replay an unconfirmed checkpoint, but their joins name a later one. So they never confirmed it, and it waited its full 20 s.
- **The group after the restart.** A domain that has resigned yields a vacancy to every free domain that ranks before the worst member. Its own candidate filled the attempt, so those got no candidate until a wider attempt, 5 to 15 s later.
  That depends on the commits in which the resignations arrive. The 16.6 s did not recur, but a run with 11.6 s showed it.

## The runs

| run | test | result |
|---|---|---|
| A released genesis with `spare_count` 0 or 1; a rise of f | `CopyCountTest` | All default copies; the loss of the group is survived |
| Learners never report, and no transfer ends, for 300 checkpoints | `StallingLearnerTest` | No failed request; it settles 2.5 s after transfers resume |
| Learners never finish their transfers | the same | **Fixed**, 1 |
| Learners report, and neither vote nor endorse | the same | No failed request in 300 checkpoints; **open** |
| The members ignore clients | `LostGroupTest`, `IgnoredClientTest` | **Fixed**, 3 and 4. If they also ignore learners, they are displaced in 5.5 s. |
| A proposer uses every domain as an endorser | `LearnerPlacementTest` | No copy, transfer or replica id |
| A learner is in purgatory when a vacancy opens | the same | It is passed over, keeps its data and gets a new id; **open** |
| A hostile learner is complete first | the same | The vacancy goes by rank |
| The last two correct copies resign, drain or enter purgatory, and the group erases | `RetiredCopyTest` | Receipts after 4.3 to 4.5 s |
| Thirteen domains are lost, and no transfer ends | `LostGroupTest` | The seven learners serve with eight endorsers |
| Learners report wrong roots | `LearnerStatementTest` | Excluded in 1.3 s |
| A bundle names a batch that nobody stores | the same | It is not ordered |
| Learners vote before a client's revocation, and members after it | the same | The entry is not `authenticated` |
| One object hangs | the same | Another on its hosts answers within 500 ms |
| 1 to 16 domains lose their first f | `CopyCountTest` | They serve without a transfer |

## Fixed

1. **Learners could prevent settling for ever.** A join without its order hash renewed a learner's deadline, and never made it complete. With four of them in 13 domains, nothing settled in 200 s.
   Mere progress reports delayed settling by 60 s. Now a group that has waited 20 s for a transfer gets 2f + 2 copies, and both cases settle then.
   Expiring such learners was rejected: transfers that are only slow would start a further wave every 20 s, up to all domains. The price is that slow correct transfers, as after an upgrade with large states, also cause up to eight more.
2. **A learner's vote did not end its host's grace period.** Promoted hostile learners could withhold until 20 s after the start or a stall. The outage fell from 20.8 to 11.6 s.
3. **Clients did not remember a learner.** Each request tried members first, and the hedge budget ran out. With seven members that only ignore clients, 59 of 69 requests failed after the first receipt, and nobody is displaced for that.
   A client now prefers the learner that last answered it. No request failed, with four seeds.
4. **Members could censor single requests.** A receipt for a later request switched the fallback off: 5 of 266 requests failed, with a tenth of them ignored. It now applies once every member has been tried.

## Open

- Learners that reported but did not endorse kept the object on proofs: 240 KB/s after 30 s, at 40 requests/s. [Fixed later](sanctions-with-learners.md#learners-that-do-not-sign).
- A host deletes its kept copy as it leaves purgatory, and downloads the state. Letting the new id reuse a stalled copy was tried and did not suffice. Peers also need to keep only 15 s of history, and purgatory lasts 30 s. It now [fetches the differences](stored-copies.md#returning-and-damaged-copies).

## Wrong guesses

The first test of 300 checkpoints counted certified ones. Endorsers without a state certify only about one a second, so it counts the reported ones, which are those that the limit of 256 applies to.
The first test of an early claim had a hostile member resign. It rejoined by its rank, which is correct, so that member now crashes.
