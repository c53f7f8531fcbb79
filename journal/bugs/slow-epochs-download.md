# The gateway closed a slow download of `epochs.json`

**Found by** a model, reading. Another showed it on real processes: with a send buffer of 64 KiB, a steady reader got 299,136 of 424,096 bytes.

**Cause.** The 60 s of idle time counted from the start of a response.

**Fix.** Each written part of 8 KiB subtracts a second from the idle time. Restarting it at each part was rejected on paper: a very slow caller could keep superseded files in memory for hours.

**Test.** `GatewayConnectionsTest.aLongDownloadStaysOpenAtTheMinimumRate` fails without the fix. The finder's reproduction script exits 0.

**Cost.** A download that falls 60 s behind 64 kbit/s is still closed. Until then it keeps its version of the file in memory.
