# The documents contradicted each other

**Found** by a model that listed the promises.

**Cause.** Pages had been edited one at a time as the design changed.

**Test.** None compares statements. `ReleaseIT.readmeLinksEveryPageAndTheArchiveHasTheLinkedPages` checks only the links.

**Fix.** Each subject was decided by the code, at no cost to the product.

| subject | decision |
|---|---|
| Checkpoints that stop ordering | `Ordering` has two limits: 256 unsettled, and 512 certified. Both pages name both. |
| Late domain | A fifth of its hosts and at least two, as in `Complaints` |
| Failed requests under attack; floods and framing | The 15 s and the other criteria stay what the checks demand. The pages link to the runs that miss them, which are defects. |
| Keeping an object stopped | Free drains postponed a displacement, which was [fixed later](drains-escape-probes.md). |
| Conditions of P1 and P4 | `docs/promises.md` has all of them, and the architecture refers to it |
| Purgatory | A late member stays until it is displaced, and a group without a quorum can end an entry early |
| Clocks | More than f clocks that are over 15 minutes ahead at a start stop requests, as they must: that looks like a long downtime |
| Roles; what evidence discloses | The summaries name claims, fences and state pages |
| Stack overflow | A jar has a deterministic depth limit. Only a built-in service depends on the stack. |
| Request schema | It permits null fields, and says that `op` may have any case. Its enumeration stays in lower case for code generators. |
| `epochs.json`; exit code 3; evidence size; costly behaviors | The code's: not needed in epoch 0 or version 1; from `manager`; 16 MiB - 4 KiB; five |
