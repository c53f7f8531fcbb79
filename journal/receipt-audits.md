# Detecting every wrong receipt of a captured group

## Problem

Clients forwarded one receipt in 128 to one member, so a lie to one client was seen less than 1% of the time. A receipt for a height that was never ordered
contradicted nothing.

## Who checks

Costs are estimates for 20,000 requests/s on 400 hosts, at 110 µs a message. They were not measured by themselves.

| option | cost |
|---|---|
| Wait for all n signatures | On the request's path, and one silent member stops the object |
| Forward every receipt to every member | 300 messages of 1 KB a second for each host |
| Ask the n - q members that did not sign, by digest (chosen) | At most 100 small exchanges a second for each host, or 2% of a core, if every request has its own client |

A correct member is never among the signers of a wrong header, so the third is as strong as the second. Its answer also lets the client repeat
a lost query. A busy client batches: in `ClientCoreTest`, 3,000 receipts in 3 s take at most 16 messages.

## Heights that are never ordered

A signature has no time, so "this height is not ordered" proves nothing: the verifier may lag.

| option | |
|---|---|
| End the header's view, and show a later view below its height | Any member could force view changes, which stay in the history and delay receipts |
| Order an entry that contains the header's digest (chosen) | A right header for a later height would have to contain a hash of itself. It costs one empty batch. |

## Ways around the audit

- A height that every member has pruned. The client now refuses one that was certified before it sent the request, which adds the heads
  (13 KB for 300 objects) to a state query every 2 s.
- A padded header, which members drop unread. The client refuses it.
- An invented previous root, which needs the signer's last report and the state at it. Members keep a state for every 5 s of the last 15 s, so a copy
  has up to 8 state versions where it had 4.
- An old header whose report has expired, sent to occupy the signer's one dispute. A later header now replaces it.
- Withholding the batch. Nothing can show that a result is wrong without its input, so this remains.

## Telling the client

A member's "I have another header" is one host's word, so the client waits until all signers are excluded. The first version revoked every unconfirmed
receipt at that moment. With the correct member paused for 2 s, it revoked 26 receipts for one lie. It now asks once more, and the same test revokes one.

After a rollback of most disks, correct receipts of the lost history look like lies about the order. A member therefore does not compare a receipt with the order if
the client sent its request before the member's process started. That gives up a detection to keep correct domains from being excluded.
