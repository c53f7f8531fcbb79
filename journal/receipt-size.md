# A receipt's size and its client's name

## Size

Without the memberships, a response had 3.2 KB in a test with 400 hosts. That test was too kind: it had a batch of two, one header under each
signature, one view and five empty digests. Counting the fields of a real record with 40 domains gave:

| part | bytes | grows with |
|---|---|---|
| Commit certificate, 14 attestations | 1,240 | |
| Views | 150 each | Every view change of the object in the last 10 s, without a limit |
| Path of the views | 320 | The logarithm of the objects |
| Five header signatures | 420 to 1,780 | The logarithm of the headers under each, up to 256; a hostile signer chooses it |
| Header, result and its path | 250 to 530 | The logarithm of the batch, up to 512 |
| Request | 110 to 320 | |

| option | result |
|---|---|
| A more compact encoding | Saves about 230 bytes; the rest is digests and signatures. |
| Move the certificate and the views into the shared file, as the management history | A response would have about 3.5 KB. But a receipt would verify only with a file that was downloaded after it, so a pharmacy that lost contact with the cluster could prove nothing. |
| Aggregate the signatures | Needs another signature scheme. |
| **Bound the two open terms, and save the record without its JSON** | Chosen |

Each view is now its own leaf of `views_root`. A leaf is still an `ObjectViews`, so neither verifier changed. A signature covers at most 32 headers. That limit
is in the one function that verifies headers: if only clients applied it, a member could sign headers that witnesses accept and no client does.

The largest `get` then has a record of 3,942 bytes. A JSON response cannot have this bound, because base64 adds a third: the smallest has 3,533 bytes.

## Names

A receipt has a client id, and only the genesis file and the management history certified names. The history is a hash chain, so a proof from it needs
every record, including a 34 KB membership for each epoch. The commit statement now has a digest of the names that the genesis file lacks, and `epochs.json`
has those names with one certificate. That costs a receipt 35 bytes, and nothing in a cluster without enrolments. The log refuses to rename an enrolled client,
so a list of any age gives the right name or none. Clusters of release 0.1.0 certified no such digest, so their later clients keep only ids.
