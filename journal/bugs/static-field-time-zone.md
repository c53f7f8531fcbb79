# Static fields saw the host's time zone

A model found this by testing real processes. A static formatter used the host's zone, and a restart after an upgrade of the service excluded a correct domain.

## Cause

The locale and zone were set after a process had initialized its first jar, and the directory's order decided which jar that was. Imports never set them.

## Fix

From [containment version](../containment-versions.md) 1, `ServiceJar` sets both before the service's code runs. Doing so for version 0 would exclude the first upgraded host of a cluster whose
hosts agree on another zone. There the first jar still sees the host's zone, but a manager now loads the genesis version first, whatever the directory's order.

## Test

`ServiceCheckTest.staticFieldsSeeNeitherTheHostsTimeZoneNorItsLocale` fails without the fix. The finder's reproduction script passes.
`service check` no longer reports the default zone, which is constant, so the test of its second JVM now reads a system property.

## Cost

A jar that relied on the hosts' zone changes its results at the next `set_service`.
