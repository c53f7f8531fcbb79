# A caller without a key exhausted a manager's direct memory

**Found by** a model that tested the core. 4,000 connections from one address sent receipt audits and read no reply. A manager grew from 218 to 2,709 MiB, and with a heap of 1,400 MiB it ran out of direct memory.

**Cause.** Three kinds of memory were bounded for one connection and counted in no shared budget, and the caller chooses the number of connections:
256 KiB of output in the socket's buffers, the first 128 KiB of each queue, and up to 128 KiB of input that waits for the decoder. The model that fixed the bug found the last one.

**Fix.** `BufferBudget` counts every socket buffer of every client, in both directions. Above 64 MiB, the connection with the oldest buffer closes. A client's queue has no exempt part:
a full budget already makes room by closing the connection with the oldest reply.

**Rejected: a limit for each address.** Many addresses evade it, and closing the largest holder would let five addresses end every backup download. The buffers of a client that reads are always among the newest.

**Cost.** One entry of a linked set for each read and write of a client. Over 200 clients that all stop reading at once lose connections. Each connection still has its TLS state and an incomplete message of up to 32 KiB.
The kernel's own socket buffers are bounded only by `net.ipv4.tcp_mem`: 600 connections kept 112 MiB of unread replies there, and none was closed.
`ClientBuffersTest.unreadRepliesInTheKernelCountAgainstTheBudget` is the expected failure. `TCP_NOTSENT_LOWAT` is left to try; its effect on downloads needs a measurement.

**Tests.** `ClientBuffersTest` and `ClientRepliesTest.aShortQueueIsNotExemptFromTheSharedBudget` fail without the fix. With it, the tester's script took a manager with a heap of 1,400 MiB from 218 to 523 MiB (1 run).
