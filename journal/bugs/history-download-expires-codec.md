# A download of the history expired a gateway's codec

**Found by** a model, testing. A gateway with a jar and a 2 s timeout could not reach three of seven domains, none with a member. During 25 client changes, five reads got 503. Without a jar, none did.

**Cause.** One loop refreshed the revocations and then the codec. Each silent standby delays the former by 2.5 s, and the codec expires after 6 s.

**Fix.** The revocations are refreshed on another thread.

**Test.** `BackgroundTaskTest` fails if the task runs on the caller's thread. Only the finder's reproduction script covers the gateway's loop.

**Cost.** None known.
