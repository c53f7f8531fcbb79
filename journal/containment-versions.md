# Changing the rules under which a jar runs

## Problem

Several fixes change what a request to a jar returns. Two releases share groups during an upgrade, restarts replay stored batches, and
exclusion records are executed again years later. A rule that changed with the release would make a correct host's signature evidence against it.

## Options

| option | verdict |
|---|---|
| Follow the active protocol version | Not built. The order does not name it, so a replay would use later rules than the first execution. |
| Reuse the service's `revision` | Not built. A jar chooses that number itself. |
| A field `containment_version` in the service version | Chosen. Each order entry binds it through the configuration's digest. |

Version 0 is what 0.2.0 does. A jar has one class loader and instance for each version in use. Under protocol version 2 the log discards the field, as
0.2.0 does. Fixes that only turn a stopped replica into a rejection apply to version 0 too, because a stopped replica signs nothing.

## Check

Five hosts in the zone America/Chicago started with the real 0.2.0. The jar's result showed a static field's zone, the deviations of `Math::exp` and a
recursion of depth 1,000. It stayed `America/Chicago 103 1000` while each host was upgraded, after `set_service` under protocol version 2, and after
activating protocol version 3. After another `set_service`, the zone was UTC, nothing deviated, and the recursion was rejected. All hosts then
restarted and replayed. No domain was excluded and no copy faulted.

## Cost

Up to 0.5.0, an upgraded cluster kept the faults of its version until operators applied `set_service`. [Protocol version 6 raises it](bugs/old-containment-version.md).
