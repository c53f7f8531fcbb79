# Clients depended on each domain's first standby

**Found by** a model, testing. In 4 domains of 3 standbys, the first of each was killed or paused, and the cluster served. `change submit` timed out. With an enrolled key, `request` and a gateway's start failed.

**Cause.** `shuffleStandbys` lists all first standbys before any second one. The submitter used only its first f + 1 entries, and a history download had time for four. Evidence exports waited 5 s for each, and retried one host with every digest before the next.

**Fix.** These three use `rankStandbys`: hosts that gave a recent state to the last query, then unasked ones, then those with an old state or none. Ties are random, and no domain appears twice before all have appeared.
A hostile standby can return a state and withhold the history, so each of the first f + 1 sources also gets its whole share of the timeout. Exports try one digest on all hosts before the next.
State queries and backups keep the old order, because they hedge across all standbys.

**Test.** The four tests of `SilentStandbysTest` failed before the fix. Both of the finder's reproduction scripts exit 0.

**Cost.** With f above 3, withholding standbys can extend a history download to (f + 1) / 4 times its timeout: 3.5 times with 40 domains.
