# Batches that were never ordered cost a host its processor, uncharged

**Found by** a model that tested the core. A compromised member or learner sent one host 50 batches a second, each with about 400 observed requests and then one with a wrong signature.
The workers took 0.7 of the core, and the scheduler charged 0.04.

**Cause.** The forged request counted as new in `ReplayFilter`, and `RedundancyCharges` applies only to batches that execute. Nothing charged a batch that failed its check, or one that was authentic
and sent to too few members to be ordered. Such batches were also written to the log store, and waited decoded in `batchQueue`, with a limit only for each object. An endorser allowed 5,000 signatures a second.

**Fix.** `BatchBudget` reserves a token for each KiB and each signature of a proposal, for the sender's domain and over all objects. The order releases the reservation. A failed check or the expiry charges it.
A domain in debt, or with a full reservation, has its proposals dropped before they are stored.

**Correct senders.** An ordered batch costs nothing, and a tagged request only its size. At 40 domains, the limit is 16,384 tokens in flight from one domain to one host, where a host of the main job receives
about 1,000 requests a second from all domains. The burst equals that limit, so a stall that loses every batch leaves no debt. A domain in debt still gets votes through probes.

**Rejected: a pause after a wrong signature.** A correct proposer sends one when a key is revoked between its check and the voter's, and authentic batches would evade the pause.

**What remains.** Votes on demand are limited only by reservations and the `probes` allowance: a member that refused one could get a complaint from a correct witness.
An endorser need not learn the order, so its authentic batches are limited only by its 8 MiB for each domain in 10 s.

**Tests.** `UnorderedBatchFloodTest`: all fail without the fix, except `aDomainInDebtStillGetsItsRequestsOrdered`. A member stored 77,000 to 79,000 requests in 4 s, where the limit is 8,192.
With the fix, the tester's script took 0.03 of the target's core, and was charged 0.04 (1 run).
