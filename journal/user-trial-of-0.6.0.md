# A trial of incidents, claims and jars, as a user

A model that wrote none of these features used the archive of `bin/package` at b9962c8f, on four cores that other work
shared. It followed the manual. Before the incident it had also read `bin/incident-trial` and the log's rules for
quarantines, so that part was not blind. It read the source of the service and of jars afterwards.

## The incident

7 domains, 8 hosts, 12 objects in groups of 4. One domain ran the adversary's `frame`. Prometheus and Alertmanager were
Debian's, with the archive's rules. The test kit sent 50 requests/s for 480 s, with `--options-percent 10`.

| step | result |
|---|---|
| From the attack to the log's suspicion, and to the quarantine through both programs | 6 s and 13 s. No other domain was suspected. |
| The adversary's members | All left in the quarantine's commit. Its own key could neither quarantine nor return it. |
| 30 new patient ids after the quarantine | None in its heap dump or files; all 30 in both of a correct host |
| A stolen responder key | Quarantined two more domains, which left 4 of 7 copies. Refused: a fourth domain, 25 hours, a lift, a drain, a request. Its own quarantine of 1 s did not shorten the detector's. |
| Its revocation, prepared before that misuse | Applied, and ended only the thief's quarantines. Their slots were free at the next query. |
| A registrar key | Refused: other roles, a taken name or key, a new key for a pharmacy, revoking a prescriber, undoing a revocation |
| The rebuild by hand | `cordon wait` passed, and the domain had its 12 replicas again |
| `cordon-testkit check --audit` | 24,000 requests, none failed, no violation |

Not run: other behaviors, `rebuild.yml`, a rebuild of every domain, and a thief together with f hostile domains.

## The integration

OpenAPI Generator 7.25 made Python clients from two gateways' `/openapi.yaml`. One sent decimal claims, a completion, an
override and a transfer, and each answer was the manual's. So were those to 23 unusual or invalid requests. Another
pharmacy and another prescriber got no field or claim of an assigned prescription, and a pharmacy's key could not open the change
feed, the index or a backup. The second client used a new jar with its own role and schema, and with a static cache as a
deliberate mistake. 300 concurrent decrements of a stock of 250 returned each count once, and 50 denials.

## Findings

| finding | found by | fix |
|---|---|---|
| Any pharmacy could `reverse` unknown claim ids of another's prescription. Each counted toward the limit of 100,000, which then denies the assigned pharmacy for good. The index also listed the patient under that pharmacy. | The trial | `WRONG_PHARMACY`, and no write. The test kit's model has the same rule. |
| On a host with `/nonexistent`, `toRealPath` had another result, and a jar could read any file through `/nonexistent/..`. That could exclude a correct domain. | Reading | `FilePatch.hideAbsentDirectory` |
| Two reads of a setting returned one string in a speculative call, and two otherwise. With `==`, a host that had paused speculation differed. | Reading | Each read returns a copy |
| A registrar could revoke a client that has `dispense` and a jar's role | Reading | The log checks both lists of roles |
| `backup` with the wrong key retried each object for 30 s: 6 minutes here | The trial | It checks the role first |
| `quarantine_ended` did not say whose quarantine had ended, so a thief could make a SIEM show a release | The trial | The field `responder` |
| A thief's revoked clients still fill the registrars' limit | Reading | Open, as a known issue |
| A speculative call's charges were replayed last, so it could read keys that a proof lacks | Reading | Already fixed in 46462f6e |

`ServiceHostIndependenceTest` ran in a private mount namespace whose root had `/nonexistent`: 3 of 42 tests failed before
the fix, and none after it. **`bin/check` has no such directory,** so there the tests only fix the exceptions of an absent
file. Refusing that path like any other would have been shorter, but changes results of 0.5.0, in which a jar can catch those exceptions.

Giving `WRONG_PHARMACY` to a reversal has a cost. A former pharmacy's claim that is still in transit can be approved if
the prescription returns to it within the request's lifetime. The answer is not `REVERSED`, so it promises nothing else.

The manual lacked: the command for a silence, the responder's port and duration, that a thief can occupy all three
slots, that a thief's clients outlast the registrar's revocation, that a registrar can invalidate a prepared change that
names a pharmacy, that `transfer` accepts any id, and that the index has no access control. It has them now.

## After the fixes

At abedd6ba, `cordon-testkit scenario` ran the prescription service as a jar on 5 domains, with `--options-percent 30`,
and killed and restarted one domain. None of 4,000 requests failed, 5 reversals got `WRONG_PHARMACY`, and the checks
found no violation. The restarted host was still in purgatory at the end. The incident was not repeated.
