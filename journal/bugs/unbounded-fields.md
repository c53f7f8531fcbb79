# One host filled the heap of every witness, or blocked event loops

**Found by** a model that reviewed 0.4.0, on real processes with one compromised host of seven. Gaps with a signature of 4 MB made all correct managers halt with `out of memory` within 95 s. One frame a second with 50,000 demands delayed event loops by up to 3.3 s, and every request failed.

**Cause.** The decoder limited only the bytes and the objects of a message, and each handler bounded its fields by hand. `Handover` kept a gap whose signature nobody had measured, and nothing counted a frame's demands, each of which costs a verification. The scheduler charged at most 20 ms for a message, so 2.5 s of work cost its sender 50 ms.

**Fix.**

- Every string, byte string and list has `max_bytes` or `max_count` in its schema. `MessageBounds` checks them on the encoding. A submessage may occur once, because protobuf merges two occurrences and adds up their lists.
- `Outbox` ends a frame before a list exceeds its bound. Four senders had no limit of their own, and got one: demands, replies to a block fetch, holding queries and the members in a probe request.
- The scheduler charges a source the whole time. The old cap protected a correct peer's first message from class loading; a credit of 500 ms for each source does that now. The class's quantum still loses at most 20 ms, or one sender's long frame would delay the correct senders of its class.
- A witness keeps each requester's latest request until the next commit. With 300 objects, even bounded requests could take over 200 MB during a stall, so each domain has 1 MiB/s for them, in the time of the log.

**What has no field bounds.** Blocks, payloads, listed evidence and record files keep the released decoder, because a committed block with a repeated submessage must replay as it ran. Requests, operator changes and the content of `FEED` and `FAILOVER` are bounded as a whole. Stored ones can have any shape within their size, a client should get a refusal with a reason, and a host trusts its own domain.

**Rejected.** Checking the decoded message needs reflection and comes after the allocation. A limit on the items of a frame, whatever their kind, would have needed bounds of 2,048 entries times that limit.

**Tests.** `SchemaBoundsTest`, `MessageBoundsTest`, `OutboxTest`, `DemandRulesTest`, `LargestMessageTest` and `HostSchedulerTest.longTasksAreChargedInFull`. The simulator's invariant `BOUNDED_MESSAGES` checks each message that a correct host sends to another.

**Cost.** One more pass over each received message, which skips the requests of a batch.
