# A batch ignored backoffs, and outlasted its keys

**Found by** a model that tested the real programs. With a rate limit of 100, no run undid 6,000 cancellations. Separately, the repeat of a batch that had outlasted `--retention` executed its `cancel` again, but not its later `reinstate`.

**Cause.** A backoff counted as a failure. Each key expired on its own, counted from its request.

**Fix.** `BatchSender` retries after a backoff under one request id, while that id is certainly stored, and holds back new requests meanwhile. Given keys are kept for the expected duration too, and a batch that exceeds it stops while a repeat is still safe. One expiry time for all keys was rejected: a repeat can straddle it.

**Test.** `BatchSenderTest`, which tests the new class. The failures themselves were seen only on a cluster.

**Cost.** Results of a batch without a key are stored for 60 s, and those with one for at least twice the retention.
