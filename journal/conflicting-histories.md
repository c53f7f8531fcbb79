# Conflicting histories

## Problem

Two accidents got correct domains excluded. A host started with another cluster's data directory, and signed results of that state. And five of
seven disks returned to one instant: the five continued, the two intact hosts later adopted their log, and published headers of the lost history.

## Foreign data

Each store's first record names its host and cluster. A file beside the stores would need its own checksum, and would miss one swapped store.
The manager refuses the directory and does not start empty, because the data may be another cluster's only copy.

## Forks

A rollback of Q domains looks like a power loss, so it cannot be prevented. The difficulty is detection: a host that installs a snapshot skips the
commits that would show the difference. These options were compared on paper.

| option | verdict |
|---|---|
| Compare certificates of one commit index | The two histories rarely have one in common. Kept for builds that diverge. |
| No domain's committed round may decrease | Needs no new state, but says nothing across epochs, or once a rolled-back standby has continued the domain's chain |
| A hash chain of commits, thinned with age | Misses a short lost history behind a long new one |
| Gaps in log time | Depends on clocks |
| Timelines that begin when f + 1 boot ids have changed | **Chosen.** Ten bytes a message, and no extra message without a conflict. |

The majority halts too, if the other side has a certified state to show. It could have continued with an alarm, but it would go on answering from a
history that lacks certified writes. The halt is an exit, not a mode: nothing has to remember to sign nothing. It is not stored, so an operator can start
either side alone for a backup.

Detection alone is too late, because a restarted replica signs the heights that it replays. Withholding the feed until the cold start ends would have delayed
the loading of every state, so only signing, submitting and accusing wait.

## Failures and wrong guesses

- The first version counted every conflict report toward f + 1. A host whose messages were corrupted got replies from all, and halted. A report now counts only if
  its content contradicts the receiver.
- It covered only standbys. Hosts that keep running while all standbys are rolled back need the timeline in the feed.
- The check of attestations at once halted a test that changed its application's checkpoint rule in mid-run. The test had been nondeterministic all along.
- Clients' audits of receipts brought the lost history's headers back, and two rolled-back domains were excluded. Hosts now do not compare a receipt from before
  their start with the order. The first rule used the receipt's age, which a message delay falsified; see [the review](changed-tests.md#the-wait-in-rollbacktest).

## Receipts of the lost history

A hostile host that kept them could still get their correct signers excluded. A header must show which history it is of, in a field that clients
check, or liars would name another one. The options were compared on paper.

| option | verdict |
|---|---|
| A timeline id in each header | A new receipt format. The lost commits usually belong to a timeline that both histories have. |
| The log time in each header | A new receipt format, and after a long downtime the new history's log time starts below the lost one's |
| Renumber the views at every stall | Hostile domains can stall the log at will while one correct domain is down, and would erase evidence with it |
| Add the timeline's id to the view number | The author of one block chooses the id |
| At a stall with a new timeline, set the view number to the log time | **Chosen.** Headers already sign the view, and clients check it. |

The price is that a captured group's lie about the order goes unproven if the whole cluster restarts before it is proven. A witness must also reject a header
of an obsolete view, which would otherwise answer a probe without being either a signature for a receipt or evidence.

## Open

- Evidence that f + 1 domains verify in the few rounds between the restart and the renumbering still counts. So does that of a rollback which leaves no gap
  of 2 s in log time.
- A lost history that ends within the few commits before the new timeline begins is seen only by replicas whose stored order differs.
- One correct host was once convicted for a missed obligation after a power loss of all hosts. The cause was never located, and obligations no longer exist.
  `FailureCaseTest` now restarts all hosts up to 15 s apart, but the run on real machines was not repeated.
