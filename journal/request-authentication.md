# Request authentication

## Problem

Every member verified every request's Ed25519 signature. At 7 domains that was 57% of the managers' CPU time, and the
signatures alone limited 32 cores to 71,000 requests/s. Any cheaper scheme had to keep three things:

1. Execution is a function of the ordered inputs, so a correct member cannot be framed.
2. A captured group (q hostile members) that executes a forged request is proven wrong by one correct member.
3. Each request carries its own pharmacy's authentication.

## Options

Costs are for groups of 7, at 60 µs a verification. Only the chosen option was built; the others are estimates.

| option | µs a request | hostile members that can forge without proof | why not |
|---|---|---|---|
| Every member verifies (before) | 420 | All n | |
| Only the q voters verify | 300 | q | Small gain, and loses 2 |
| f + 1 members verify | 180 at 7 domains | f + 1, which is 3 at 7 domains | Below q, and no gain from 19 domains |
| One signature over a client's outstanding requests | About 420 | All n | A pharmacy sends 2 requests/s. It would help only a benchmark with few keys. |
| RSA-2048 | About 120, and 600 to sign | All n | Moves the cost to the client, and adds 192 bytes |
| Batch verification, or tables for each key | About 200 | All n | Neither AWS-LC's Java provider nor Bouncy Castle exposes them, and batch verification accepts other signatures |
| MACs, and execution trusts any q votes | 70 | q | Loses 2: nothing proves that a voter's MAC was wrong |
| **MACs, and execution trusts all n votes, or q votes that are more than f** | 70 | All n, or more than f domains and q members | Chosen |

An earlier note in [hot-paths.md](hot-paths.md) had rejected MACs because an outsider cannot check them. That holds only if a
MAC decides a result. Here it decides a vote, and the votes decide a flag in the order entry, which the order hash binds.

## The argument

- A correct member votes only if each request has a valid signature or a valid tag for that member. Only the session's holder
  and that member know the tag's key, and the client key has signed the session id, which commits to it.
- The flag needs voters that certainly include a correct member, unless the group has none. A group without a correct member
  could already do anything to its object.
- Without the flag, execution verifies signatures as before, so a captured group's forgery is still wrong execution. A liar that
  invents the flag signs another order hash, which is an order contradiction.
- A vote must be under the client keys of the entry. A voter accepts an expiry at most two batch lifetimes after its own log time.
  So the log sets the flag only for an expiry later than that after the last change of the configuration.
- A correct proposer verifies signatures, so a client with wrong tags cannot block a batch: the members fall back to signatures.

| coalition | what it gains over the earlier scheme |
|---|---|
| Fewer than q members, or a captured group with a correct member | It can withhold votes or tags. Members then verify signatures, at the earlier cost, and up to 16 batches in a row wait three commits longer. |
| A hostile client with a hostile proposer | The client's own request can execute with an invalid signature, so the stored batch does not prove to a third party that it sent the request. Receipt records never held that signature. |
| Anyone who can connect | It can evict session keys (16,384 a host). The host verifies signatures until the client repeats its key. |

## Session keys

Diffie-Hellman between 9,000 clients and 280 hosts is 2.5 million exchanges, and a signed hello for each pair is as many
messages. Instead a client process sends one random key to each host over TLS, and the session id is a Merkle root over them. The
id is a field of the signed request, so the first signature that a member verifies anyway authorizes the session for that client.
No message is acknowledged.

## A wrong guess

The log first set the flag only from the votes in the commit that completed the quorum. I expected all seven there for three
batches in four. At 40 domains under load the managers still spent 24% of their time on signatures during execution, about as much as before. Waiting for every
batch would add latency where there is CPU time to spare, so only busy hosts ask for it (`VoteWaitPolicy`). The request is the
lowest bit of the expiry, which every vote already carries and agrees on.

[hot-paths.md](hot-paths.md) has the measurements.

## Cold sessions

In [the third run on 400 hosts](learners.md#runs-on-separate-machines), the 280 replica hosts verified 280,000 signatures a second after 30 s, and 150,000 after 78 s. That decay fits one verification for
each of 72,000 pairs of key and process on each host, which sees 1,430 requests a second. Grants last 10 minutes, so it would have settled near 1.6 further verifications a request.

| option | further verifications a request in that steady state, computed | verdict |
|---|---|---|
| Grants that never expire | 0 | The cold start stays, and a finished session's keys would stay valid |
| A session for each key, derived from its private key | 0.2 | 2.5 million key messages from each process |
| Only f + 1 voters authenticate | 1.1 | Small gain |
| **The hosts of a domain share their grants** | 0.24 | Chosen. They already trust each other, and a cold start decays in 7 s instead of 50. |

No scheme with a session for each process avoids one verification for each pair in f + 1 domains. In `RequestCostTest`, with 7 domains of 7 hosts, a pair cost 2.77 verifications in each domain before and 1.07 after.
