# The upgrade from 0.2.0 omitted two restrictions

A model found both by testing mixed clusters with the real 0.2.0 build. Both refuse, and lose nothing. They are documented in the changelog, not fixed.

## Programs of 0.2.0 under protocol version 3

They worked after the activation, until the first `set_service`. With a jar, a running gateway then answered 503, and `status`, `request` and `backup`
failed. With the built-in service, the commands that read the history failed: `clients`, `audit`, and `request` with an enrolled key.

0.2.0 discards unknown fields before it hashes a message, so `containment_version` breaks the digest of the standing, and `previous_retention_ms` that of the
history. By reading, so do `allow_loss_of_objects` and the record of a drain. A standby cannot omit certified fields. The upgrade steps had the right
order, but did not say that it is required.

## An object that failed under 0.2.0

`service recover` now takes each height's view from the order entries that members report, and 0.2.0 reports none. Each row is one run with a group of four:

| members at the failure | members at the recovery | command | outcome |
|---|---|---|---|
| 0.2.0 | 0.2.0 | 0.2.0 | Recovered |
| 0.2.0 | 0.2.0 | 0.3.0 | Refused |
| 0.2.0 | One upgraded | 0.3.0 | Recovered |
| 0.2.0 | All upgraded | 0.3.0 | Refused, because 0.2.0 kept its signed results only in memory |
| 0.3.0 | 0.3.0 | 0.2.0 | Recovered |

Every write with a receipt read back after each recovery. A fallback to 0.2.0's rule, which assumes the current view, would discard receipts after a group has shrunk.

Neither restriction has a test in this repository, because both need the earlier build.
