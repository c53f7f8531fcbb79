# The verifiers accepted a receipt that a captured group had forged

The model that added [endorsements](captured-groups.md) reported this gap in its own fix.

## How it showed

Where q is at most f, `cordon verify` and the JavaScript verifier called a record with only q members' signatures valid. Those members can all be hostile.

## Cause

The client checked the endorsements and then removed them, to keep the record format.

## Fix

The client keeps the endorsements that complete f + 1 domains, in a record of format 3. The certified summary has the new field `requires_endorsements`,
and both verifiers obey it: [rules R10 to R12](../../docs/record-format.md#receipts).

| source of the requirement | outcome |
|---|---|
| The record's format | The forger chooses it |
| The genesis file | Misses upgraded clusters |
| The view | A view of protocol version 2 can last for ever |
| The standing | Old records lack it, so the forger would omit it |
| **The certificate's summary** | Chosen. Every record has one, signed by f + 1 domains. |

A forger can still reuse a certificate from before the activation, because genuine receipts of that time must verify. Both verifiers warn of such a record.
Nothing had bounded the result's time, so it could have claimed any later date; R12 now rejects that.

## Tests

The three cases of `StoredReceiptTest` failed with the verifier's check removed, and pass with it. Both verifiers run the 19 vectors of `EndorsementVectors`.

A real cluster of 7 domains with a group of 2 was created by 0.2.0 and upgraded. Receipts of both releases' clients from before the activation verified with the warning, and a later one
without it. Both verifiers rejected that one without its endorsement, in each format and with the summary's field cleared.

## Cost

Only where a group has q ≤ f, under protocol version 3:

- The largest record at 40 domains grows from 3,974 to 6,215 bytes, so the documented bound of 4,096 no longer holds there.
- Clients, gateways and verifiers of 0.2.0 reject the new certificates. Otherwise those clients would have gone on storing receipts that are indistinguishable from forgeries.

## Two related cases

Both were narrowed later: the [lost disk](only-correct-signer.md) and the [withheld batch](withheld-batch.md).

Requiring f + 2 domains, a trial change of five lines, made `HostileQuorumTest.writesReadBackAfterTheOnlyCorrectSignerLosesItsDisk` pass. It was not kept or tested further:
it extends the costs of endorsements to every group with q = f + 1, and needs an exception for a single domain.

A withheld batch still cannot be abandoned while a host is silent. The [threat model](../../docs/threat-model.md#what-remains) has the argument.

## Receipts from before the activation

A forgery under a certificate from before the activation has the same form as a genuine receipt of that time, so no offline verifier can separate them:

1. Such a verifier reads only the record, the genesis file and the known epochs. Under protocol version 2, only q members' signatures vouch for a record's result.
2. Take two runs with the same certificate and epochs. In one, the group executes a request, and its client stores the receipt. In the other, the request never executes, and an attacker with those q keys later signs the same header.
3. The verifier's inputs are the same bytes in both runs. So it accepts the forgery, or rejects a genuine receipt of 0.2.0.

Release 0.3.0 accepted both with a warning, which a script that reads the exit code never sees. Rule R15 now rejects both, and `--allow-unendorsed` accepts them: only the user knows whether a receipt
has been in trusted storage. `RecordVectorsTest.aReceiptThatACapturedGroupBackdatesToProtocolVersion2IsRejected` passes.
In real clusters of 7 domains with a group of 2, the receipts of 0.1.0 and 0.2.0 needed the option in both verifiers, and that of 0.3.0 did not.
