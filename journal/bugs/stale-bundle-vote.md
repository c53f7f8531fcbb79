# A bundled vote counted for a later replica on its host

**Found by** a model, reading, and reproduced with the log's test driver. A learner voted for a bundle and resigned. Its host got a new learner, the bundle was committed, and the batch was ordered with f + 1 holders.

**Cause.** A bundled vote names a host and no replica id, and waits for its bundle for up to 8 commits. Retiring a copy removed its votes only from the tallies.

**Fix.** From protocol version 5, a bundled vote does not count for an incomplete learner, which casts none. The join that completes a copy removes its host's waiting votes. Removing them at the retirement would miss a vote that is committed just after it.

That missed a vote that is committed after both joins of the next copy. It also scanned all waiting votes at each join, which was 10% of the state machine's profile under `mixed` on 400 hosts.

**Fix in version 6.** The vote carries the sum of the serial numbers of its replica ids. The log drops it unless the host's current replicas of those shards have the same sum. Serial numbers only rise, so the comparison is exact. The scan runs only in a replay of version 5.

| other option | why not |
|---|---|
| One replica id for each batch | Up to 16 ids a vote, which is what bundles save |
| The highest replica id | Serial numbers are per shard |
| The voter's commit index, against the host's last placement | Every placement, and so every split, would drop the votes of the host's other shards |

**Cost.** Two or three bytes a vote, and a second lookup for each of its batches. If one of its replicas has left, the others repeat their votes one by one.

**Test.** `StaleBundleVoteTest` failed without it, with a complete and with an incomplete next learner.
