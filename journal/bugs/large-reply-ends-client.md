# One reply, or anonymous TLS sessions, ended a gateway

**Found by** models, on real processes. One unrequested reply of 32 MB, with 4 million lists of one unpacked number, ended a gateway with `OutOfMemoryError`. So did 14,500 idle TLS 1.2 connections, each with a server name of 30,000 bytes.

**Cause.** A client accepted 32 MiB from any host at any time, with no budget for incomplete frames, and the decoder did not count the list that an unpacked number allocates. The gateway released a handshake's charge at the first request, although the JDK's session keeps its server names.

**Fix.**

- Replies have [field bounds](unbounded-fields.md), and an unpacked number counts as two objects.
- A client judges a reply by its frame header: above about 1 MiB, it needs an open call for bulk data to that host. Each domain has 2 MiB for incomplete replies, and domains take turns by their measured time.
- A certified state has no fixed size, because it includes all epochs that the client lacks. So the limit rises to twice a size that f + 1 domains have announced.
- A handshake's bytes above 10 KiB stay charged until its connection closes. Clients cannot renegotiate, which would replace the session uncharged.

**Rejected.** Dropping a reply by its call id before decoding: one message answers several calls, and hostile standbys are asked for states in turn anyway. A permanent charge from 4 KiB on would close correct callers with a chain of RSA certificates, once a few thousand are connected.

**Bulk replies.** A host that is asked for a backup or for evidence could answer with 32 MiB, which decoded to an estimated 300 MB. That [was fixed later](dense-bulk-reply.md).

**Tests.** `CordonClientTest.oneHostsReplyAboveTheLimitOfItsCallIsNotReceived`, `stateAboveTheCommonLimitIsAcceptedOnceMoreThanFDomainsSendIt`, `ReplyLimitsTest`, `MessageBoundsTest.unpackedNumbersCountAsObjects` and `CiphertextCounterTest`.

**Cost.** A client reads the thread's CPU clock once more for each reply. One that lacks some hundred epochs makes f failed state queries before the first that succeeds.
