# A new client verified a long epoch chain once for each reply

**Found by** a model, testing real processes on four busy cores. With 90 epochs of about 3,900 hosts and no `epochs.json`, `request` was refused after 27 to 46 s, and `status`
reported a healthy cluster as not serving (3 of 3 times each). Both worked with that file.

**Cause.** A client asks further standbys until it has a recent state. Each reply was verified from the chain that the client knew when it sent the query, so the same
verification of several seconds was queued many times.

**Fix.** A reply continues from the longest verified chain, if it has that chain's last epoch. With only that, `status` still failed once in two: every standby had
answered before the first verification ended. So `fetchState` also asks again, for at most 1 s, if it has learned new epochs and its state is not recent.

**Cost.** In a stalled cluster, a query that learns new epochs takes up to 1 s longer. The first verification still counts against a request's timeout.

**Test.** `StateTrackerTest` and a case of `ClusterQueriesTest` failed without the fixes. The finder's script exits 0 (one run), and each of its commands took 5.5 to 6.7 s.
