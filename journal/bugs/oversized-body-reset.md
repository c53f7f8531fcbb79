# A large body got a reset in place of 413

**Found by** a model, on real processes of 0.4.0. A client that sent 32 MiB on a persistent connection before it read saw a broken pipe.

**Cause.** The discarded rest of the body was charged to the connection, which was closed at 8 MiB.

**Fix.** A response to an oversized body ends the connection, after which input is discarded without a charge.

**Test.** `HttpConformanceTest.anOversizedBodyGetsItsResponseOnAPersistentConnection` failed without the fix.

**Cost.** The caller needs a new connection after a 413.
