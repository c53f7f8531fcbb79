# An expired operator change applied after a downtime

**Found by** a model, on real processes. A change that was valid for one hour applied after three hours of downtime, before `confirm_time`.

**Cause.** The expiry was compared with log time, which was known to lack the downtime. The first commits after a stall have an old time too.

**Fix.** From protocol version 5, a change with an expiry is ignored while log time is unconfirmed, or while the submitting domain reports a downtime. Its expiry must also follow the timestamp of its block. A change whose only action is `confirm_time` is exempt. A hostile domain can omit its report and falsify its timestamp, but only until the others' reports have committed.

**Test.** The three cases of `ChangeExpiryTest` failed without it.

**Cost.** `confirm_time` needs a change of its own while log time is unconfirmed.
