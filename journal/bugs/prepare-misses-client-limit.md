# `change prepare` accepted more clients than the log does

**Found by** a model, on real processes of 0.4.0. A table of 66,500 clients was prepared, and `submit` failed after 105 of its 108 parts.

**Cause.** Each part was checked against the present state alone.

**Fix.** `ChangeChecks` also applies the clients of all parts to one plan.

**Test.** `ClientLimitTest` covers 65,536 and 65,537 clients. The finder's script failed before the fix.

**A failed attempt.** Planning the parts as one change exceeded the size limit of a change, so it refused every large table. The script passed for that wrong reason, and `EnrolmentIT` showed it.
