# Learners

## Runs on separate machines

**Question, before the first run.** With 20 copies the log carries about 130,000 votes a second, against 46,000 in 0.2.0, and each host executes 2.5 times as many requests.
Do one-core validators and replica hosts hold 20,000 requests/s through `loss-and-lie` without bundled votes, and where does their time go? One machine cannot answer
that: bytes and packets are nearly free there, and it cannot run 400 managers. One copyset on 80 machines has a fourteenth of the votes, so it cannot either.

**Question, before the second run.** The first run saturated the slower validators, and hedges multiplied the batches of the hottest copyset. Do bundles, one proposal timer for
each host, planning in turns and the admission policy leave enough CPU that no request fails and no correct host is sanctioned? The validators' load exists only at full size.

**Question, before the third run.** The second run collapsed, because the hedge budget limited nothing and the votes exceeded the block quota. Is the full-size log stable
with a budget that counts batches? The quota binds only with 300 objects of 20 copies and rounds of about 150 ms.
