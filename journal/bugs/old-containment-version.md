# An upgraded cluster kept its jar's old containment version

**Found** as a known cost of [containment versions](../containment-versions.md). Under versions 0 to 2 a jar can read the host, so a correct domain could be excluded until operators applied `set_service`.

**Fix.** The commit that activates protocol version 6 adds a configuration with the same jar and containment version 3, and the record `containment_upgrade`, from which standbys rebuild it.
Earlier heights name earlier configurations, and replay as they ran. From then on the log refuses a `set_service` with an older version.

| other option | verdict |
|---|---|
| A flag in the order entry, like `isolates_requests` | Not built. Change blocks and commands know only the service version, so they would use the old rules. |
| Objects wait for `set_service` | Not built. It lengthens every upgrade's outage. |

**Test.** `ContainmentVersionTest`. It replaces the expected failure `aHostsFileChangesNoResultUnderAnEarlierContainmentVersion`, which called versions 1 and 2 directly. Those must keep reading files for replays.

**Check.** Four managers of the real 0.5.0 ran a jar under containment version 0, which added the hash of a stack trace to a counter. After an upgrade in place the counter kept its value,
later requests added the hash of a trace of the current rules, and no domain was excluded. It was run once.

**Cost.** A jar that needs a call which version 3 refuses stops working at the upgrade. The changelog asks for `service check` first.
