# `change prepare` accepted more clients than the log does

**Found by** a model, on real processes of 0.4.0. A table of 66,500 clients was prepared, and `submit` failed after 105 of its 108 parts.

**Cause.** Each part was checked against the present state alone.

**Fix.** `ChangeChecks` also plans all parts together.

**Test.** `ClientLimitTest` fails without that plan.
