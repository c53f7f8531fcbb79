# Clients that read their connections lost replies

**Found by** a model, while looking for the cause of [6,005 unanswered calls](../changed-tests.md#calls-without-a-reply) in `HostileClientIT`.

**Cause.** A reply that did not fit its queue or the shared budget was dropped, and the connection stayed open. Four connections that never read could keep that budget for ever.
Every other client then lost whatever exceeded 128 KiB at once.

**Fix.** A full budget closes the connection with the oldest unsent reply. A client's calls wait while it has over 4 MiB of unsent replies. If its queue overflows anyway,
its connection closes, so the client learns of the loss. Closing the longest queue was rejected on paper: many short stalled queues would then evict one large download.

**Tests.** The three cases of `ClientRepliesTest` use real sockets, and fail without the fix. A reader beside four stalled connections received 123 of 1,000 replies, and one that paused received 35 of 60.

**Cost.** A slow download is disconnected if newer unsent replies fill the rest of the 128 MiB. Throughput was not measured.

**Open.** This probably does not explain the 6,005 calls. That test has one flooding connection a host, which cannot fill the budget, and its 40,000 open calls would need about 900 bytes each to fill one queue.
A second guess was that `AcknowledgementMonitor` closes a connection under backpressure. With the host paused for 25 to 30 s, 17 flooding connections lost nothing.
