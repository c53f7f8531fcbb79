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
| `--help` of `service recover`, `--idempotency-key`, `--allow-loss`, `gateway` and the exit codes; the commands with `--service-jar` | The code's. The help was shorter than the manual, and promised more. |
| Where request data is; what a manager writes; the roles; which storage is bounded; the age of a gateway's state | The summaries now name what the detailed pages did |
| Installing a host at a time | Only a patch release, as the playbook enforces. No two minor releases share a protocol version. |
| Framing with retired keys; `cluster down` | The product was changed to meet the stronger statement |
| Serving during `set_service`; one JDK call; hosts that catch up; shed requests; the time to displace blocking members | The stronger statement stands, and the shortfall is a [known issue](../../docs/known-issues.md) |
| Statements that 0.4.0 dropped without a note | The targets are back in docs/performance.md, with their latest results, and so are the statements on pauses, linear time and a replaced client key. The changelog of 0.4.0 now notes the changes of purgatory. The four bugs that had become limits are known issues again. The unexcluded liar of a captured group has not been run again in 40 domains. |
| `epochs.json`; exit code 3; evidence size; costly behaviors | The code's: not needed in epoch 0 or version 1; from `manager`; 16 MiB - 4 KiB; five |
