# Load must not displace correct members

On 400 one-core machines, a saturated correct host lost 13 members, and a domain whose validator lagged for seconds lost all of its own, while no request failed.
With 13 silent domains the opposite happened: the last hostile member left after 26 s. All other figures here are simulated.

## Pauses

Two of five members pause for 2 s, on hosts that are 60 to 75% busy. The figures are displaced members, summed over four seeds of four pauses.

| variant | displaced |
|---|---|
| 3 s of lateness, however late | 29 |
| 3 s, and four more for each second by which the oldest open item is less than 3 s overdue | 4 |
| That, and a saturated member answers only four times a second | 7 |
| **That rule, and a late member gets its demands twice a second** | 0 |
| All three | 0 |

The rule alone left some hosts saturated for 20 s: probes were up to a quarter of their messages, and kept them late.

- **Judging by latency was rejected.** Requests took 4 to 5 s after a pause, so no threshold below the timeout separates it from an attack. The duration does.
- **The long-term bucket stays.** Without it, hostile members could hold a busy object at a latency that its credits cannot carry.
- **The price** is a longer slowdown by hostile members. `feign-backlog` follows the new limit, and fails no request that is sent after 8 s.

From reading the code, any member that lagged by 5 s was displaced for its reports, even if its group did not need it. That is the likely cause of the 13 members, whose run was not available.
A member that still reports earlier checkpoints now gets 24 s. A lagging domain loses only the members that a quorum or eight checkpoints wait for.

## Thirteen silent domains

Probes took 1% of a core on the 400 machines, so their cost was not the cause. The mean load delay was 24 to 29 ms, and a witness's clock stopped at 30 ms. A majority needs 21 of the 27 correct domains, for each object.
The simulated copy has 4 of 13 domains hostile, 52 slowed hosts and 24 objects. One seed each:

| variant | failed requests: `silent` | `withhold-replies` | last silent member leaves |
|---|---|---|---|
| Before | 582 | 547 | Not recorded |
| Complaints add up over a host; saturated witnesses count all silence | 637 | 803 | 14.2 s |
| **Also, a convicted host counts against its domain for 16 s; saturated witnesses judge only members without votes in the log** | 611 | 411 | 6.8 s |

The second row failed in two ways. Members were displaced sooner and took their complaints with them, so their domains never became late. And where all hosts were saturated, witnesses found correct members silent for 3 s.
Votes in the log do not wait in a witness's queues. But members that vote for their own batches escape that check, so `withheldRepliesOnSaturatedHostsFailNoRequestAfterFifteenSeconds` still fails.

## Feigned gaps: not fixed

Three slow correct hosts share six groups with four hostile members under `flood-gaps`. Each served 5 MB/s to witnesses, and is saturated by the large batches even without that.

| handovers | first correct member displaced | requests fail for |
|---|---|---|
| **1 MiB/s through each witness domain** | 7 s | 5 to 7 s |
| 128 KiB/s through each witness host | 13 s | 9 s |
| None | Not in 25 s | Seven requests in all |

The lower budget moves the displacement beyond the test's end and fails requests for longer, so it was not kept. Without handovers, the attack tests passed, because two correct hosts serve each batch.
But a member that no holder serves then gets complaints, and its voters get none. Deleting them needs another exemption for that member.

A later attempt kept that exemption: a witness started no handover for a domain that had been *served* over 8 KiB/s. The figures are displaced members of 18, with learners, 9 and 24 s into the attack.

| the hosts' slowdown | 7 | 8, as in the test | 9 |
|---|---|---|---|
| **Unchanged** | 18; 18 | 18; 18 | 18; 18 |
| That limit | 0; 6 | 0; 18 | 15; 18 |
| No handover at all | 0; 1 | 0; 3 | 0; 18 |

It made the expected failure pass, which ends after 9 s, and was not kept: it only postpones the displacement, and a member that only witnesses supply would get less. The last row shows that the hostile batches and probes suffice to saturate those hosts.

## Returning members

`withheldRepliesThatNeedEndorsersFailNoRequestAfterFifteenSeconds` failed for 2 of 12 seeds at 2cb00aa2, with three requests and one, and its own seed passed again at 4918e59a. In ten seeds, hostile members that answer within the tolerance keep the slowest requests at 2 to 4 s for the whole attack.
In the test's seed, the failed requests were sent about a second before a host returned from purgatory, and gave their group a second hostile member again. Keeping domains with an offence from forming a blocking set would not have helped: the other hostile member had none. No fix was built.

## `one-survivor`

It required a view of one member. A learner and early spares now join in the commit that removes the others, so that view never exists, and its learner was a second copy.
The scenario now has no learner, and requires that exactly one copy of each object survives and that all 32 killed members are replaced. That took 5.8 s.

## Still open

- **Thirteen of 40 domains that withhold in turn** fail requests for 10.5 and 11.4 s, and did for 10.5 and 11.2 s with the earlier probes. The first set leaves after 6.8 s, and each of three more about 3 s later.
- **`starvation` on four cores** convicts nobody, but refuses 12% of the requests afterwards. Its median was 1.2 s before the fault, and builds shared the cores.
- **`pauses-under-attack` on four cores** failed 458 of 9,000 requests at 9db95b8d, and 1,379 and 1,288 at 5ebc2621. Both builds displaced paused correct members.
  At 0254a6d0 it failed 871. I guessed that spacing the demands caused the rise, but spacing them only from 500 ms of lateness on failed 815, so that was not kept.
  Some hostile members now leave after 18 to 20 s, not 12 s, so the longer tolerance is the next suspect.
