# Partial fills, overrides and transfers

## Problem

A model that tried 0.5.0 as a pharmacy network could not send a quantity of 8.5, a days' supply or an override. A claim of 10 of 30
used up its fill, and an unrelated pharmacy could read a prescription and use all its fills.

## Decisions

| question | chosen | rejected, without being built |
|---|---|---|
| Where a partial fill's state is | In the first claim, which completions name. An ordinary claim and the prescription store nothing new. | A remainder in the prescription allows one open fill, and needs a flag on the first claim. |
| Reversing a claim that has completions | Denied. A pharmacy that timed out cannot have completed its claim, so it can still always reverse. | Holding the fill until its last claim is reversed makes `REVERSED` ambiguous for the index and the checker. |
| Who may override | Any pharmacy, if the registration allows it | For every prescription: that changes what earlier registrations meant. A role: each change lists its client's roles, so ordinary requests would grow. |
| Reversing an override | The overridden interval applies again. The record keeps that one interval, so each interval allows one override. | Forgetting it gives an early refill without a recorded reason. Searching the claims for it has no bound. |
| `days_supply` | Recorded, and part of the claim's identity | An interval that follows from it: a pharmacy could omit the field. |
| Encoding | The old field has the quantity's ceiling, and what is new comes last, only if used | A new format version would need every client upgraded first. |

So the payloads, results and stored values of requests without the new fields are unchanged.

## Checks

The test kit's model has the new rules. `UnknownOutcomeTest` compares it with the service on 500 random histories of 120 requests, and proves
500 more with 20% unknown outcomes. The same model wrote both, so they can share a misreading. `IndexTest` compares the tables with exports, in both databases.

## Mistakes

- The simulator's read-back used a random client, which a transfer refuses. It then reads the history. Reading as the registrant failed in a test that revokes it.
- The checker took `fill_released: false` as proof that a claim was never approved, which is wrong for a completion.
