# One placement reconciler

## Problem

Three classes placed and admitted candidates, and a candidate's state was three flags and a zero deadline. By reading, they let
hostile domains steer in three ways:

- A candidate that expired made its domain ineligible. Sources can slow a transfer, and hostile candidates need none.
- A spare stayed where it was placed. Correct spares fail and hostile ones need not, so spares drifted to the attacker, as members would under
  [random replacement](placement.md).
- A domain with ten hosts could drain or report its own hosts ten times at no cost.

Repeated short partitions also put most correct domains in purgatory together, which stopped objects.

## Measurement

`MassReplacementTest` runs the production state machine with 40 domains of 10 hosts and 300 objects. The rest is a model: a host downloads one state
at a time in 3 s, sources are never the limit, commits are 100 ms apart, and complaints follow 4 s after a member starts to withhold. Thirteen domains are hostile.
The figure is the last time, in seconds, at which some group has fewer than five correct members. The target is 15 s.

| hostile candidates, one ranking, 25 s (60 s for the third row) | old planners with complaints (88ecbb3) | reconciler (e08cece) |
|---|---|---|
| Their domains are silent | 10.0 | 7.0 |
| Stall | 16.4 | 12.0 |
| Join at once and withhold | 48.8 | 13.0 |
| Either, at random | 13.2 | 13.0 |
| None; 300 replicas are excluded, without spares | 6.0 | 6.0 |

The old planners had no purgatory for complaints, and let all ineligible domains return together after 30 s. Those two changes were not separated.

The variants below used 20 rankings each. A cell gives the worst time, and how many rankings missed the target.

| variant | stall | join | either |
|---|---|---|---|
| No reserve candidates for a group without a quorum | 13.3, 0 | 15.6, 2 | 15.9, 8 |
| Three | 12.4, 0 | 15.3, 1 | 16.0, 3 |
| Four | 12.3, 0 | 13.1, 0 | 16.0, 3 |
| Three, and the group's downloads keep their priority for 10 s after it has a quorum | not run | 13.2, 0 | 16.0, 2 |
| Three, and a host downloads better-ranked candidates first | not run | 16.0, 1 | 16.0, 5 |
| Three, with both (chosen) | not run | 13.1, 0 | 14.6, 0 |
| The same on 20 other rankings (e35dd38) | 15.0, 0 | 13.1, 0 | 15.6, 1 |

Leaving out the first column was a mistake: the chosen variant is about 2 s slower there, probably because stalled candidates push the correct ones back in their
hosts' order. It still misses least often. Ordering by the number of better-ranked candidates that are not overdue was not tried.

## Choices

- **An offence demotes a domain to the end of the ranking.** That one order decides who is tried, who waits and who is displaced. With the
  earlier separate pass for the last resort, an ineligible domain that joined first kept its position.
- **No timeout cancels a candidate.** An expired one only loses its pin and its claim to a rank.
- **Attempts cover a prefix of the ranking,** not a number of fresh candidates, so restarting a stalled candidate gains nothing.
- **The extensions of an attempt under load are gone.** Thirteen domains and one slow host could switch them on, and their gain had never been isolated. Hosts download in
  turn, so further candidates wait. This has not been measured on real machines.
- **A group without a quorum waits the whole attempt** for a better-ranked candidate, where it waited 1 s. With 3 s transfers, that second gave every position to hostile candidates.
- **Drains have a budget for each domain.** Counting every drain would penalize a rolling reboot, which can move one replica ten times. Counting only repeats by one host
  would give ten hosts ten times the rate.

## Wrong guesses

- Returning domains were first spaced when their candidates were placed. The simulator showed two joining 200 ms apart: a candidate can claim to have the state and wait for the next.
  The join is now spaced.
- One move at a time for each group let a hostile domain occupy that slot.
- The reconciler was expected to be shorter. With host selection it has 1,105 lines against 938, and that includes the new rules.

## The host's side

A spare that restarted with an empty disk built a new copy in the update that showed its id bound to the old one. It would have resigned at the next
update, but a group without a quorum gets none. `ReplicaSet` now compares every object with the placement at each tick. With 7 domains, two exclusions and that restart, the
vacancy outlasted the 30 s before, and now lasts 7.7 and 9.8 s (two runs on a busy machine, most of it the restart).
