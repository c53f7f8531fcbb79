# Undo by compensation

## Problem

A batch that cancelled 500 prescriptions by mistake could be undone only by a restore, which dropped the 600 good fills since the backup.

## Decisions

- **A new service revision, with the same stored values.** `fill_released` and `next_fill_at_ms` change results, and evidence re-executes
  results. Revision 1 must also keep rejecting the new operation code, field code and trailing field, so each code names its first revision.
  An automatic change of revision at the upgrade would have sent old Java clients results that they cannot decode.
- **`pharmacy` is a client id,** as in `history`. A service sees no client names.
- **A batch is parsed before it is sent,** because half an undo is worse than none. Requests of one routing key run in order, and the others
  concurrently. On three cores shared with eight managers, and without the class archive, 1, 500 and 20,000 registrations took 3.5, 3.3 and 18.8 s.

## The checker

Checking the two new fields first made 5 of the search's 19 test cases run out of budget: a wrong guess about an unknown claim could no longer
be compensated by another claim. The fields also say more, so the search now uses them. `fill_released` fixes whether the claim held a
fill, and `next_fill_at_ms` dates an approval. Then all 100 seeds of an outage that includes an expiry were decided, where revision 1 leaves two undecided.

The search had assumed that no write has an effect twice. With `reinstate`, a search node must also record which unknown cancellations and reinstatements it has used.
