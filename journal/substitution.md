# Substitution before sanctions

**Problem.** 0.5.0 replaced a member only with a sanction, which must wait out a pause of 2 s. A lost domain took 4 s, and a
blocked group 5 to 23 s on 400 hosts. A promotion moves no data, so it does not need that wait.

| case | 0.5.0 | now | measured by |
|---|---|---|---|
| A member's domain pauses or is lost | 4 s | Under 1.5 s | `MemberSubstitutionTest`, in the simulator |
| Four of seven members withhold votes | 5 to 7 s, with failed requests | 2.25 s, with none | The same; one seed |
| Eight domains withhold in turn | Failures for over 10 s | None after 8 s | `WithholdingInTurnTest` |

## Decisions

- **The id stays.** Retiring it loses a holder until the copy has joined again. The log keeps the copy's binding and its chain of
  reports, so all statements under the id are still about one copy. A founding member has no binding. So a host resigns a
  complete learner's id that it has no copy for, and never builds a second one.
- **A backoff apart from offences.** An ineligible domain ranks last and loses its copy, so a pause would have caused a transfer.
  Without any backoff, hostile domains of the first 13 ranks substitute for each other without end. In `SubstitutionTest` they
  block the group twice in the first 40 s, and at most five times in the second ten minutes.
- **A host's report is a lease of 1 s,** from the validator alone. A majority of standbys would protect nothing: a hostile domain
  can demote its own members anyway, and gains no rank by it.
- **Witnesses are asked at once only after the requester's own witness finds the group blocked.** Asking at the first stall would
  save an estimated 0.6 s, but every overload would then open 40 connections for each proposer. That was not built.
- Wrong guess: one margin of 250 ms for votes and headers. A hostile probe of a hung service then substituted correct members
  (`FailedObjectProbeTest`), because they state a stop reason only after 0.8 s. Headers now have 500 ms, and a member states
  the reason unasked.
- Wrong guess: a returning domain need not be asked for a join. It then waited for a stalled, better-ranked transfer.

## Not built

- Judging members against the (f + 1)-th fastest holder. The margin is fixed, so hostile members can still delay each request by
  about a second, and three correct members that are equally slow are substituted.
- A sanction for members that block only until they are substituted. Probes end when a member leaves the view.
