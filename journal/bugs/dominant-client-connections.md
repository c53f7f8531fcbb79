# A client with many connections was never dominant

**Found by** a model that tested the core. One client sent 200 requests of 16 KB a second over 16 connections, and over half of a quiet client's requests failed. Over one connection, none did.

**Cause.** The shares were counted for each pair of connection and client, because the client of a waiting call is not verified yet. They also counted calls, not credits.

**Fix.** `DominantSenders` counts credits. A call is also dominant if its client has about a sixth of the arrivals and, on other connections, of the verified calls. Only a call that is charged to the client's rate limit counts there.

| rejected | why |
|---|---|
| The client id alone, once a connection has sent an authentic request | A replayer gets that status with one observed request, and then makes the client dominant |
| The verified share alone | While a flood is shed or forged, a quiet client has most of the verified calls |

**What remains.** A hostile proposer can pass a client's new requests on to other members, where they count once each. Forgeries and copies over many connections, and several dominant clients, still get a turn for each connection.

**Cost.** At most four scans of 128 samples for a call, where there was one. The decisions are unchanged for requests below 1 KiB from clients that have one connection to a host.

**Tests.** `DominantClientTest` fails without the fix: 185 and 250 of 250 quiet requests failed with 16 and 1,000 connections. `DominantSendersTest` covers forgers, replayers and gateways.
With the fix, the tester's script failed 0 of 276 quiet requests (1 run).
