# The two verifiers disagreed on signed records

**Found by** a model that compared the decoder of protobuf.js with that of protobuf-java. A domain writes its own blocks, and evidence quotes them. With an 11-byte group in the payload, its report counted,
and the JavaScript verifier rejected the exclusion record. Five other encodings were valid only in JavaScript.

**Cause.** Rule B2 said that a block "decodes", and each verifier left that word to its library.

| option | outcome |
|---|---|
| Verifiers require canonical blocks | Rejects records that the three releases can have produced, and one committed vector |
| Only repair the JavaScript decoder | Every further verifier would have to copy protobuf-java's corner cases to check an ordinary exclusion |
| Consensus rejects a block that is not canonical | A stored block of an earlier version could then not be fetched |
| **The log ignores such a block's payload from protocol version 4, and the documentation defines decoding exactly** | Chosen. Every report that counts is canonical, and old records verify. |

The content around the payload is checked too, because evidence quotes all of it. Equal sizes would be a cheaper test than encoding again, but accept fields out of order.
The JavaScript verifier has its own decoder, `wire.js`.

**Cost**, for each committed block on a standby; three runs of a loop on one core of a shared machine:

| votes in the block | parsing | with both checks |
|---|---|---|
| 5 | 0.3 to 0.6 µs | 1.0 to 1.4 µs |
| 50 | 1.4 to 1.8 µs | 3.3 to 3.5 µs |
| 2,000 | 47 to 72 µs | 91 to 169 µs |

## Padded evidence

The same kind of bug was in Java alone. A host limited the objects of received evidence by its size, and then stored the canonical form. An accuser could add 100,000 empty attestations and 1 MiB of an unknown field.
Hosts accepted that, and the stored form was too dense to decode in a record. Evidence must now be canonical. `EvidenceVerifierTest.paddingDoesNotAdmitEvidenceThatIsTooDenseForARecord` failed before; no cluster was run.

## Differential fuzzing

The target `verifiers` mutates the vectors, signs them again with every key, and compares the verdicts. Before the fix, 209 of 20,084 cases failed: disagreements in both directions, and two exceptions in Java,
for a certified `replica_count` out of range and a membership that drops the accused host. Reading the two verifiers side by side gave four more differences, all of which need a forged certificate:
a repeated `replica_id`, an unknown domain in a view, a height or time with its top bit set, and a membership without an active domain.

The first mutator spent a fifth of its cases on `format_version`, so most cases now mutate only the evidence or the receipt. One later finding was the oracle's mistake: Java checks X5 after re-execution, which JavaScript omits.

At b178ede3, 382,724 cases gave no finding. `FuzzTest` runs the first 5,000, in 12 s on three cores. Both verifiers also accept the exclusion records that the demos of 0.1.0, 0.2.0 and 0.3.0 wrote.
