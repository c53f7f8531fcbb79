# Hostile members could make a recovery discard a receipt

**Found** by a model that read the code.

**Cause.** `service recover` assumed that at most n - q of a receipt's signers deny it. With 13 domains, four members of seven can be hostile.

**Fix.** The command also keeps a height that q - f members, and at least one, have signed or may have signed. `ReceiptHeightsTest.aHeightIsKeptIfFHostileMembersCanCompleteItsReceipt` failed without it.

**Cost.** Where q is at most f + 1, a divergence or one unreachable member now needs `--trust-members`.

## Captured groups

A captured group can get a receipt without any correct member, and deny it. The "at least one" above assumed that away, and the command then stated that no discarded height had a receipt.

| option | outcome |
|---|---|
| Keep the heights that an endorser reports | Built, and insufficient alone. Endorsers forget their results at a restart, and are not fenced, so the group can get the receipt while operators sign. |
| Durable records and fences at endorsers | Not built. Any host can be or become an endorser, so every host of the cluster would have to answer, and one silent hostile host would force operators to accept the risk anyway. |
| **Refuse where q is at most f** | Chosen. `--assume-uncaptured` accepts the risk, applies the first option and names the heights. It is narrower than `--trust-members`, which also discards results that correct members signed. |

**Tests.** `aHeightIsKeptIfACapturedGroupDeniesItsReceipt` was an expected failure. It required height 2 to be kept and height 3 to be discarded, although the group can still get a receipt for 3.
It now requires that the default keeps both, and the option keeps 2. Other tests of groups with q at most f pass the option, with their assertions unchanged.
On real processes, with seven domains and a group of 2, the command refused without the option. With it the object served again, and its last write read back.
`OperationsIT.aGroupThatCanBeCapturedIsRecoveredOnlyWithAnAssumption` repeats that, and passed 15 of 15 runs. It failed when the command always made the assumption, and when it ignored the option.

**Cost.** Every recovery of such a group needs an option: groups of 5 from 13 domains on, and of 7 from 16.
