# One client put a correct proposer into a debt that blocked the others

**Found by** a model that tested the core on real processes. Another model found the variants by reading.

**How it showed.** A client with `rate_limit: 20` sent each member 15 expired requests of 16 KB a second. About half of
another client's requests failed.

**Cause.** Voters charge a proposer a round for each 4 KiB of requests that execute nothing new, and 3 rounds for a
batch of only such requests. The proposer ordered whatever clients sent, paid afterwards, and had one queue. Its waiting
calls also held the object's credits.

**Fix.** `ProposalBudget` defers each call that may be redundant, and proposes it only when spare tokens prepay its
charge; see [Redundant requests](../../docs/overload.md#redundant-requests). The voters' rules are unchanged, so a
hostile proposer gains nothing. Expired requests are still ordered, because only a receipt can tell a client the log
time or a stored result.

**Test.** `RedundantCallsTest`. Without the fix these fail: large and small expired requests, deadlines that are too
far, large and small replays over many connections, copies at one member, requests that expire before their order,
large requests sent to all members, and another client's large repeat during an attack.

**Cost.** Batches of only executed or expired requests leave in a burst of two, where it was six; their lasting rate is
still one in 4 rounds. A large repeat can wait 24 rounds at a busy proposer. Hedges of unexecuted requests prepay only
their size beyond the proposer's share of the object's credit.

## Later fixes

- **The first requests that a client sends to all members.** No proposer can know of the others' copies in time. Twenty
  requests of 16 KB delayed another client by 68 rounds. The [reserve of unused tokens](token-debt-after-stall.md) now
  pays for them. `theFirstRequestsSentToAllMembersDelayNoOtherClient` was the expected failure.
- [A correct client's repeats beyond 4,096](many-repeats-defer-client.md).
- [Repeats to an idle object beside flooded ones](shared-replay-budget.md).

## Still open

- **Small requests sent to all members** raised another client's latency from 5 to 16 rounds. The minimum charge defers
  no client, because a correct client's hedges cause it too. `smallRequestsSentToAllMembersDelayNoOtherClient` is the
  expected failure.
- **A burst to all members beyond the reserve.** A proposer that sends a batch in every round never refills it, so
  a second client's burst raised a latency to 22 rounds. `aSecondClientsBurstToAllMembersDelaysNoOtherClientOfBusyProposers`
  is the expected failure.
- **Relayed requests.** A model found by reading that a hostile proposer can send a correct client's new requests to the
  other members, which then defer that client. After 15 relayed requests of 16 KB, the client's next 15 took up to
  702 ms instead of 83 ms; none failed. `relayedRequestsDelayNoLaterRequestOfTheirClient` is the expected failure.
  Deferring by connection was rejected, because a hostile client would get a burst for each connection. Session tags
  prove nothing here, because the proposer holds those of all members. Left to try: defer apart the connections that have
  presented the request's session key. Clients would have to send that key to proposers too, on each connection.

## Not adopted

| option | reason |
|---|---|
| Refusing expired requests without a stored result | It covers one variant, and a client with a lagging clock would not learn the log time |
| Prepaying every call beyond a client's proven volume | It would close the first item, but gives every correct burst a slow start |
| Not charging the first copy of each proposer | Each hostile member could repeat every request free of charge |
