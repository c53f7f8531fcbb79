# A group that could not grow raised no alert

**Found** by a model that read the code, and reproduced by another on real processes, twice in two runs. With the only spare domain down, a group stayed at four members after `set_replicas` asked for five.
`cordon_degraded_objects` was 0 on every host.

**Cause.** The size in a growing group's view follows its members. The requested size is not in the state that every host has.

**Fix.** Validators export `cordon_growing_objects`, and `CordonObjectDegraded` also fires on the median of the domains. `status` still shows the view's size.

**Test.** `GrowthGaugeTest` and a new case in `packaging/alerts-test.yml` failed without the fix. The reproduction script exits 0.

**Cost.** Operators must install the new alert rules.
