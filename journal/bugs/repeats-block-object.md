# One client's repeats blocked an object

A model found it while testing real processes. A caller repeated a 15 KB request 100 times a second under one idempotency key.
About half of another caller's requests failed.

**Cause.** A batch without a new execution counted as a replay, and its correct proposer was charged rounds for its size.

**Fix.** `RecentRepeats` remembers the digests of up to 4,096 unexpired repeats of an object. The first copy of each counts as a
new request, as does a request on which the service fails.

**Alternatives.** At first a repeat counted as new only if it extended the stored result's expiry. That misses repeats that are
ordered out of sequence: 6 and 4 of 150 requests still failed in two runs.

**Test.** `RepeatedRequestsTest` failed before the fix, and its case with falling deadlines also after the first attempt. The
finder's reproduction script exited 0 in one run, with no failed request.

**Cost.** If a client repeats a request, a proposer can replay the original once without a charge. Repeats beyond the table's size
were still charged, until [the table lost its limit](many-repeats-defer-client.md).
