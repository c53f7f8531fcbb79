# Probes kept a failed object stopped, and put correct hosts in purgatory

**Found by** a model that reviewed 0.4.0, on real processes. After a service had failed, one compromised host of seven asked the witnesses for the members' last headers. All six correct hosts entered purgatory, and the view changes voided three signed recoveries in a row.

**Cause.** A faulted or fenced member has no answer to a demand. Only correct requesters refrained from asking, and a witness takes requests from any copy. Demands for reports had the same effect on faulted members.

**Fix.** A member answers with its stop reason, and the witness asks the other members and the learners for theirs. While f + 2 domains give one, the items that it excuses are dropped. From two domains on, a reason counts as a delivery, so the complaint says only that the member is slow. No rule of the log changes.

**Rejected.**

| option | why not |
|---|---|
| Complain only about a header that f + 1 domains have signed | A group with 13 hostile copies has 7 correct ones. Its hostile members could withhold for ever. |
| Excuse the members if q of them give a reason | A captured group could excuse itself. |
| f + 1 reasons | One correct host with a local failure and f hostile ones would stay in the group, and block it. |
| Each witness judges by its own copy | Half of the witnesses have none, and with the hostile domains they are a majority. |

**What remains.** With fewer than f + 2 correct copies, the members of a failed object can still be displaced, without a purgatory. A witness cannot tell 7 correct copies that have stopped, beside 13 that deny it, from 7 hostile ones that pretend to. Excusing f + 1 reasons unless another copy shows a header would pass `probesDisplaceNoCorrectMemberOfAFailedObjectWithThreeCorrectCopies`, but only because its hostile learners are silent: they can sign any header, and nobody can prove it wrong. It was not built. A displacement by a fenced learner [no longer voids a signed recovery](resignation-voids-recovery.md).

**Test.** `FailedObjectProbeTest`, for a service that fails, one that does not return and one that diverges. All three failed without the stop reasons. The finder's script passes for a stack overflow. Its diverging variant relied on a random IV, which no longer differs between hosts, so only the simulator covers divergence.

**Cost.** None without probes. A member's reason causes one message to each copy, at most once a second for each object and witness, and twice a second for each domain of such members.

**Wrong guess.** Probes displaced no member of a group of five without learners in 40 s, nor in 20 s with two correct learners. The test therefore has three members and two hostile learners.
