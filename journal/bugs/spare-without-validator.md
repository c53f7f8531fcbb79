# Two kinds of holder without a validator still supplied no rebuild

**Found by** a model, testing the [first fix](holder-without-validator.md). In both cases the object had no member for 56 s, and served once the holder's standby ran.

| holder | cause | fix | test in `RebuildTest` that fails without it |
|---|---|---|---|
| A spare | Only former members got reports, and candidates knew no other source | Witnesses remember the latest spares, and the holder offers its copy to reported candidates | `aSpareWhoseDomainHasNoValidatorRebuildsItsGroup` |
| A restarted member, after `add_host` | It had the genesis file's roster, and ignored the added candidates | It uses the newest verified epoch, also for f | `aRestartedHolderWithoutAValidatorServesHostsThatTheGenesisLacks` |

By reading, the old roster also let too few domains release a state in a cluster that had grown.

**Cost.** Reports go to the current spares and up to n earlier ones, while a group lacks a quorum.

**Restarted witnesses** forgot the spare, which the log does not list. Once a group has lacked a quorum for 4 s, reports now also go to every host in purgatory, as all hosts of a silent domain are.
That costs one report a second for each such host, object and domain. `aSpareWithoutAValidatorRebuildsItsGroupAfterEveryWitnessRestarts` was an expected failure.
