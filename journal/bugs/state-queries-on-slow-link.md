# State queries saturate a client's slow link

**Found by** a model, testing. With 300 groups of 7 and 256 kbit/s, `cordon request` ended as unknown after downloading 410 to 500 kB, and a gateway's requests took 1 to 9 s. Both worked at 512 kbit/s.

**Cause.** `StateTracker` asks another standby after 80 ms without a reply, so late replies cause more replies.

**Considered, not built.** Waiting while a reply's bytes arrive, or for the last round trip, lets a hostile standby delay every client's view changes. The shortest round trip of f + 1 domains
is safe from that, but unknown to a new client.

**Fix.** The next standby first gets an empty call, and is asked for the state only if it answers within the time that the client had already waited. On a full link that answer is late too.

**Test.** `SlowLinkTest`. The fix has not run on a real slow link.
