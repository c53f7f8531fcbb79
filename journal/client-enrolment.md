# Enrolling and rotating clients while the cluster serves

## Problem

A model operated 0.3.0 from its docs. Enrolling a pharmacy needed a gateway restart, which refused everybody for 4 s. Enrolling 9,000 took 12 changes and 48
commands, because a change has 64 KiB and needs the next sequence number. For the same reason, any change voided a signed revocation.

## Replay protection

| option | verdict |
|---|---|
| The exact sequence number, as before | Nothing commutes |
| A set of the digests of recorded changes | Stops replays. But `put_client` writes a whole entry, so an update that was prepared before a revocation would undo it. |
| The expected old value in each action | A value can return (A, B, A), and the first change is then valid again. A refused change leaves no mark. |
| The last sequence in each of 4,096 hash buckets | Bounded, but 9,000 enrolments mark 89% of the buckets, and so void most unrelated changes |
| **The last sequence of each subject** | Chosen. One rule gives both conflicts and replay protection, for about 10 bytes a subject. |

Only the last was built. A change that operators abandoned used to end with the next change, so changes now expire. A change of operators cancels all earlier
ones, because a lower threshold would otherwise make a half-signed change valid.

Two enrolments that are prepared together would choose one client id, so the log assigns ids and records them in the outcome. It must then also check names and keys.

## 9,000 clients

A limit of 1 MiB would keep such a change atomic. But each hostile domain could keep that much in the cluster state as an incomplete change, and client messages are limited to 256 KiB.
Changes that commute need no new rule: the file holds nine of them, and `sign` signs each. The price is that only each part is atomic.

## Overlap of keys

A second operator change could end the overlap, but a forgotten one would leave the old key valid for ever. An expiry in log time would make a voter and an executor
judge one signature at different times. So the expiry is compared with the request's signed deadline, after which it never executes. A session's grant names the key that signed, so
it ends with that key. During an overlap, a request with the old key or a wrong signature costs two verifications.

## Reloading

The gateway compares file attributes every 2 s. A `WatchService` would miss network file systems and changed link targets. With 9,007 keys, the whole idle process used 5 to 6% of a core.

A first design kept a caller's old key while its new file was unusable or not enrolled. That is unsafe: if the name passes to another pharmacy with a new token,
that pharmacy would act as the old client. A key and its credentials now change together, and survive only one failed read.
Reading every certificate of a file at first also accepted a chain's issuer.

## Measurements

The release archive, 5 managers, a gateway, the commands and 32 closed-loop callers (about 190 requests/s) shared 3 cores of a busy machine. The callers checked each result's status.
The second run used TLS, and one manager was killed during the large `submit`. It also had the fix for chains.

| step | at 8c1c9e4f | second run |
|---|---|---|
| One client: `prepare`, `sign`, `submit` | 4.9, 2.9, 5.3 s | 4.5, 2.8, 4.8 s |
| 9,000 clients, with new keys | 26.7, 6.0, 20.7 s | 33.0, 6.2, 21.2 s |
| A rotation, among 9,000 | 3.3, 2.3, 4.6 s | 4.7, 2.4, 6.0 s |
| The first request of one new client, after `submit` | 0.4 s | 0.6 s |
| A new token, client certificate, server certificate | | 2.4, 2.2, 1.9 s |
| SIGHUP; a start, with 9,007 keys | 1.3; 3.8 s | 1.4; 4.0 s |
| The callers' p99 before and during the large enrolment | 268, 305 ms | 249, 293 ms |
| Failed requests | 0 of 32,714 | 0 of 38,898 |

In both, a revocation that was signed first was applied after ten other changes, and its replay was refused. The rotated key was one of the callers'. No cluster of 40 domains was measured.
