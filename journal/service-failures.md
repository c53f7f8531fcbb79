# Containing a failing service

## Problem

One request that reached a class missing from the jar crashed every manager, and again at each restart: a `LinkageError` counted as a failure
of the host, and the batch stayed in the order. By reading, an endless loop stopped the object with no way back except a backup, and a
nondeterministic result got correct domains excluded.

## Options

| option | verdict |
|---|---|
| Turn every `Error` into a rejection | Unsafe: a host that lacks memory signs another result, which is evidence against it |
| A timeout that rejects the request | The same, for a host that is paused |
| A process for the service | Not built. It needs a second JVM on 4 GiB hosts, a round trip for each state access, and still a rule for timeouts. |
| Allow only listed JDK methods | Not built. It breaks bundled libraries, and misses static caches and identity hashes. |
| Count steps in the bytecode, and refuse listed methods | Chosen for the common mistakes. The built-in service is not instrumented. |
| Stop the replica, and let operators abandon heights | Chosen for everything that can depend on the host |

A class initializer runs in a different request on each host, so its steps are counted apart. `ExitOnOutOfMemoryError` had to go, because it
also fires for one oversized allocation inside a JDK method.

## Which heights can be abandoned

Restoring the last checkpoint loses the receipts after it. A receipt has q signers, of which at least 2q - n are correct, so
`service recover` keeps every height on which that many members agree or could agree.

The first attempt reused the abandonment of lost batches, with one entry for each height. It failed twice in the simulator. A copy that holds
an abandoned batch treats its order as forked, and here every copy holds it: no candidate joined within 30 s. And after 90 s of divergence the
object had 1,966 heights, so the added entries took its tables to 4,312 items. Now one entry abandons the range, and a copy replays from its snapshot.

## An object that recovers before the change is submitted

Members that restarted with more memory signed the heights that a prepared change named, and the log accepted the change until their next checkpoint.

| option | verdict |
|---|---|
| Refuse if the order has grown | Unsound: members sign heights that are already ordered, and the log does not see signatures |
| An operator change that fences first | Not built. It needs two rounds of signatures, and a third change to undo it. |
| Every member stops signing when a checkpoint is overdue | Not built. It would delay receipts after every outage. |
| The query fences a failed member durably, and the change names the view and checkpoint | Chosen |

A fence ends only with a later checkpoint, and an unfenced member appears only with a new view. Either makes the log refuse the change.
The query needs the backup role. Without one, anyone could stop an overdue member's signatures and get it complaints.

Members report the results in their memory, so one that signed a height, restarted, and then failed on it would hide that signature. So would a
successor. Storing each signed result would cost a synced write for each batch. Instead a member counts as a possible signer of every height before the
first proposal that its process received, unless operators pass `--trust-members`.

## Nondeterminism

Executing twice detects a result that differs in each call, but not one that is constant in each process, such as the iteration order of `Set.of`.
So verifiers must reproduce the accuser's result. Each accuser would reproduce its own, and f + 1 accusers would suffice, so it does not
verify its own evidence. Offering it to the domain's next host in its stead raised the verifications of one exclusion in 40 domains to 43.

What remains: if a result has few possible values, other hosts reproduce the accuser's, and the minority looks exactly like a faulty host.
