# A restored cluster never served if its hosts started late

**Found by** a model, testing real processes. The hosts with the state files started 30 s after the log, and no restored record was readable.

**Cause.** Only a member or a candidate read its state file. The late hosts had lost their members, and the candidates were on hosts without the files.

**Fix.** A host that is asked for a chunk of an initial or restored state loads its file as a retired copy, one file at a time. A host that is no former member
[offers](unlisted-sources.md) the file first. Loading every file of a group without a quorum was rejected: `restore objects` puts it on all hosts.

**Cost.** While such a group lacks a quorum, every host with its file reads one chunk in 20 s, and sends each candidate an offer a second.

**Test.** Both cases of `SourcesTest.aGroupIsRebuiltFromTheStateFileOfAHostWithoutAReplica` failed without the fix. The finder's script passes at 34842966: all 40 records were
readable 15 s after the last start.
