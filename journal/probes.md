# Probes replace disputes in the log

## Problem

At e8d1dc4 every dispute went through the log: inline batches, owed items, challenges and claims. On 400 one-core machines `withhold-replies` from 12
domains failed 76% of requests, in all 300 objects, because correct proposers published up to 1,500 inline batches a second and 120 standbys applied
each. The deferrals that owed items needed were also the tools of three attacks on placement. [owed-items.md](owed-items.md) and
[late-members.md](late-members.md) describe what was deleted. [docs/probes.md](../docs/probes.md) describes what replaced it.

The deletion (11258e6) came before the probes (88ecbb3), so that reports and placement could be rewritten without the old classes. Probes therefore never
ran beside owed items. The two designs are compared on the same runs instead.

## Choices

These were made by reasoning and estimates, unless a figure is given.

| question | options | choice and reason |
|---|---|---|
| Who relays? | Three fixed relays that run every round, while the others sample once a second; or all witnesses in rotation | Rotation. An accused member can recognize a fixed relay by its rate, ignore it, and collect only three complaints. Forty witnesses at one message a second are already two a round, so relay selection is not needed. |
| How does a witness see the log? | Open tallies in every feed update; or a query to its validator | A query, every 100 ms during a probe. It costs nothing without a probe, and a lost answer needs no repair. |
| What bounds the votes that a hostile asker demands? | One signed batch a round; or reserved ranges of rounds | Ranges. One 64 KiB batch a round is about 6,000 signatures a second for each hostile member. |
| How are open votes bounded? | Evict a member's oldest vote (as before); refuse further votes; evict whole tallies | A tally stays while any voter holds it, and a proposer's own have a separate limit. With eviction of single votes, hostile proposers could evict a correct member's vote and frame it, and a hostile voter could show a vote to witnesses and withdraw it. Refusal needs about 340 votes a member to be safe. |
| How do complaints lapse? | A deadline for each; two bit sets | Bit sets. Thirteen domains can complain about all 2,100 members, and every snapshot encodes that. |
| How does the log cap an object's rate? | Always; or only while 16 checkpoints are unsettled | Only then. A cap that witnesses can carry is below the peak of one object on a large host. |

## What failed

1. **An unbounded excuse.** The first handover excused a member until one witness had supplied all of 256 heights. The model that reviewed it showed that
   members could stay excused for ever, by exhausting their own domain's budget, and that two of them could then stop an object at 256 pending
   checkpoints. The cause is a symmetry: five voters that serve only witnesses, and two members that only pretend to lack data, look the same to a
   witness. No local rule separates them. So the excuse now has a fixed length, and the member spreads its missing heights over all witnesses, which
   together can outrun the log's cap. Only a batch that no voter serves to the witness excuses for longer.
2. **Buckets that did not leak.** They leaked by the witness's clock, which advances only during probes. Four pauses of 2 s, each charged about 1 s,
   drew a complaint however far apart they were. The first guess was a leak rate that was too low; a third in place of a quarter changed nothing.
3. **Gaps in lateness.** A vote can be demanded only until its batch or reservation expires, and a blocked proposer admitted no new request. With 20 ms
   rounds, no witness had complained after 4.5 s. Overlapping items, a renewed batch each second and no probe of a batch that is about to expire
   brought all ten to 5.0 s. Probing the newest batch first was tried too, and starved the oldest until the proposer refused requests.
4. **Stalls counted as overload.** With members that answered just within the allowances, 8 to 40% of requests were refused at 10 requests/s,
   indefinitely. The order delay is no longer an admission signal.

5. **Tolerances that added up to the timeout.** On 400 machines at 9 rounds a second (6d30442), two stall delays of 12 rounds, 16 rounds for a vote and
   500 ms for a header made 5 s. Members that answered just in time drew no complaint and failed 80% of their groups' requests. The simulator's 50 ms
   rounds had hidden it. The delays are now 8 and 12 rounds, and headers are probed at once after probed votes.
6. **A full mesh of connections**, so that a cold dial could never make a member late. Dialling it made six correct domains silent, and its idle links cost
   about 12% of a core (98aefbe). It is deleted.
7. **Probes fed an overload.** With 2 s pauses and no attacker (ff1082d), a woken host sent 166 requests a second, opened 100 connections in 4 s and drew
   complaints. Their transfers saturated further hosts, which asked too: 127,000 requests failed and the cluster did not recover. Every estimate above
   had used 110 µs a message, but one to a rarely used peer costs about 300 µs there. Askers now ramp up and stop when saturated, witnesses shed work before
   requests, and late votes and headers count only in a blocked group.
8. **A captured group outran its witnesses** at a fixed cap of 2 MiB/s, and in 10 domains at 1 MiB/s. Voters need to serve only D/2 + 1 - f correct
   witnesses to stay below a majority of complaints, so the cap now follows that number.
9. **Shared limits at a witness.** A colluding asker took a probe's 64 header slots and the relayed headers. Limits are now for each asker.
10. **A saturated asker asks nothing**, which ended failure 7 but leaves a blocked group without witnesses on a busy host. On one overloaded machine, a
    scenario with withheld replies and pauses failed 10 to 30% of its requests, against 4% at e8d1dc4. Asking at a tenth of the rate failed 2,341 requests
    in place of 3,074, one run each under different background load. That is within the noise, so it was not kept.

## Left open

- Members that answer just in time are never displaced, and slow their group about tenfold.
- Members that also feign gaps gain another second, and with the tolerance for pauses they fail requests until the long-term bucket is full: 22% over
  45 s with four hostile members of seven (simulator, 4db8d17). Charging that second would displace them, but would also let a captured group frame the
  members that it starves, at the cost of one member of its own. Safety from framing was preferred.
- The handover budget is for each domain and witness host. Several captured groups that starve members of one domain at the capped rate could exceed it.
