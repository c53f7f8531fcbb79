# Accepted changes removed an object's last copies

**Found by** two models, testing real processes. One rotated the keys of an object's hosts after their conviction. The other set the group size from 4 to 1 and removed
the three hosts that had the latest writes. Every disk was intact, and neither object served again.

**Cause.** `OperatorPlan.validateGroups` looked only at current members, and compared them with the quorum of the new size.

**Fix.** `RemovalChecks` asks where the data is.

- While an object has no quorum, no host is removed. Spares and old retired copies are in no list, so any host may have the last copy.
- Otherwise each write since the settled checkpoint is in q domains, on members or former members. More than n - q of them must remain, for the current n.

Operators must still be able to remove hosts that are gone or compromised, so `--allow-loss` names the objects whose loss they accept. The list is a signed field.
Under protocol version 2 the log discards that field as 0.2.0 does, so `submit` takes the option there.

Former members are in no state that a tool can fetch without a key. Validators report them with their status, and a value counts if f + 1 domains report it.
Letting standbys check an unsigned change was rejected, because anonymous callers could then occupy their event loops.

**Cost.** A rule of the log and a field of changes, from protocol version 3. An object without a quorum also blocks the removal of unrelated hosts.
Validators of 0.2.0 report no former members, so the tools count those only once f + 1 domains are upgraded.

**Test.** Three cases of `HostRemovalTest` failed without the fix. Both finders' scripts exit 0 because `prepare` refuses their changes.
On real processes, `--allow-loss` applied the key rotation under both protocol versions.
