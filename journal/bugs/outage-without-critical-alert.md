# Monitors were quiet in a total outage

**Found by** a model, with a real Prometheus and real processes.

| trigger | effect | cause | fix |
|---|---|---|---|
| Every manager halts | No critical alert | Each critical rule is a quantile of the managers' own series, which is then empty | `CordonDomainsDown`, from Prometheus's `up` |
| Log time is unconfirmed | Only warnings | No metric showed it | `cordon_time_unconfirmed` and `CordonTimeUnconfirmed` |
| The exclusion alarm is raised | `cordon wait` said healthy, so a rolling restart would go on and void the evidence | It ignored the flag | It is a problem |

**Tests.** Two cases of `packaging/alerts-test.yml` and `HealthCheckTest.anExclusionAlarmIsAProblem` failed without the fixes. The finder's script for the alerts passes with both of its triggers.
