# Relays for many objects starved the probes of blocked ones

A model found it while testing 40 real managers with 300 objects. Under `withhold-replies`, objects with three hostile members failed requests until the load ended.

**Reproduction.** With 40 simulated domains and 60 objects, all failures ended within 2 s at a CPU slowdown of 0 and 2. At 4, where the busiest host is saturated but serves
without an attack, no member was displaced in 39 s.

**Causes.** Two thirds of the attacked groups answer witnesses just in time. Each of their proposers asked all 40 witnesses once a second, although its own witness relayed
everything. Loaded hosts shrink their probe budgets and stop their clocks, so the groups that answered nobody gathered no majority. The rule for
[late domains](../late-domains.md), which bounds that work, needed two hosts, and these domains had one. [Checkpoints also ended demands](checkpoints-end-header-demands.md).

**Fix.** A host asks other domains about every object in which its own witness finds a member late, and about at most one other (`AskerBudget`). From protocol version 3,
a domain of one host is late if a majority each complain that two of its members withhold.

| 40 domains, 60 objects, slowdown 2, one seed | median | busiest host | view changes |
|---|---|---|---|
| Before, 25 s | 1,244 ms | 89% | 46 |
| After, 18 s, with other changes of the release | 196 ms | 72% | 153 |

The gains were not measured separately. The finder's script has not been rerun for this entry.

**Still open.** At slowdown 4, displacements now begin after about 20 s, but requests failed for over a minute (4,961 of 23,855), and the read-back timed out.
`AvailabilityUnderAttackTest.withheldRepliesOnSaturatedHostsFailNoRequestAfterFifteenSeconds` is a small expected failure for saturated hosts.

**Tests.** `ProbeTest.timelyRelaysOfManyObjectsLoadOtherWitnessesLikeThoseOfOne` and `DisplacementTest.aDomainOfOneHostIsLateIfTwoOfItsMembersWithhold` fail without the fixes.

**Cost.** On a busy host, other witnesses are asked one allowance later. A late domain of one host stays in purgatory for 4 minutes instead of 30 s.

## A second fix, undone

The finder's script still fails: on a machine that other builds loaded too, the median was 1.3 s before the attack, and the first displacement came after 52 s, when the load had ended.

In 25f74d07, a saturated witness counted half of the time, only against members that delivered nothing, and a saturated host asked other witnesses about those. 85d11ec3 undid that.

| simulated `withhold-replies`; one seed, except in the first row | without the rule | with it |
|---|---|---|
| The expected failure's setting: seeds with a displacement within 15 s | 0 of 4 | 4 of 4, but other requests still failed later |
| 40 domains, 60 objects, slowdown 3, 35 s: failed requests | 42% | 65% |
| 16 domains, 24 objects, slowdown 5, 60 s: failed requests | 61% | 60% |
| The same run: purgatory entries of correct hosts; correct members removed | 0; 0 | **56; 57** |

In a lasting overload, a correct member delivers nothing for as long as a hostile one. A rule that displaces the second then sanctions the first, which is the worse bug.

**The 16-domain run collapses, with or without the rule.** Its groups have 1 to 4 hostile members of 7. Without an attack no request fails, and the median is 194 ms. With it, failures almost
end after 10 s and then rise again: from 30 s, nearly all requests fail, even with one hostile member. The cause was [isolated later](endorsements-saturate-hosts.md). Fetches of batches between correct hosts
grow throughout, and by reading, displaced copies keep fetching for as long as their host is in purgatory. Fewer proposals and later, narrower fetches on saturated hosts did not prevent it.
