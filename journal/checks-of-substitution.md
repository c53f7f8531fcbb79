# Checks of substitution and repair by need

The tester is a model that wrote neither [substitution](substitution.md) nor [repair by need](repair-by-need.md). It ran no real
processes. No other reader has checked its fixes.

## Promises

| promise | result |
|---|---|
| P1: no wrong result and no lost write | Held |
| P2: one member in a domain, no join from purgatory; a retired id never returns | Held |
| P3: no correct domain is excluded, also after a substituted member loses its disk | Held |
| A liar is excluded, also if it has itself substituted | Held |
| P4: a replacement within 30 s | [Two defects fixed, two cases open](bugs/backoff-blocks-vacancy.md) |
| A shard below f + 2 complete copies gets learners | [Fixed](bugs/repair-limit-blocks-settling.md) |
| A short pause causes no purgatory; a running member is not reported | Held; [fixed](bugs/heartbeat-gap-as-silence.md) for short timeouts |
| The audit accepts a correct history | [Fixed](bugs/audit-counts-removed-candidate.md) |
| The state machine does not crash, equals a restored copy, and converges | Held |

## Runs

| run | commit | result |
|---|---|---|
| Seeds 101,000 to 101,499 | 53108ed2 | All passed |
| Seeds 101,500 to 102,099 | f4eef9c6 | All passed |
| Seeds 102,100 to 102,399, after the last fix | 8c37aa6c | All passed |
| 75 simulations with 12 behaviors, in which hostile hosts also have themselves substituted, correct members pause or crash for 1.1 to 2.6 s, and shards split | f4eef9c6 | 1,517 substitutions, 170 splits, 76,237 receipts, no violation, no correct host in purgatory. All hostile domains of the 27 runs with liars were excluded. 22 requests failed, in two runs of `withhold-replies`. |
| 9,770 random sequences for the state machine, 2,073 of them at the commit and the others with only its placement fixes: substitutions, lag, lies, exclusions, drains, freezes, splits, removals, resizing and upgrades from protocol 5 | 8c37aa6c | No crash. Three missed P4 with a lagging learner as the only spare that reports. |

The programs of the last two rows are not in the repository. `SubstitutionFaultTest` keeps the restarts with a kept, old and empty
disk, and the liar.

## Found by reading, and not run

- A host that fails is now substituted before it is reported down, so its domain gets a backoff and no offence.
- Complaints return with the domain's next member, also on another host. With those of hostile domains, they could put a host in
  purgatory that was never late itself.
- An order contradiction from before a restart is pursued only while its signer is a member, so a substitution interrupts that.
