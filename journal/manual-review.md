# Review of the architecture page, unused code and the documented commands

A model that wrote none of the code followed a request, a promotion and a restart from `docs/architecture.md`. It then
looked for replaced code and repeated rules, and ran the manual's commands.

## The architecture page

Every named class did what its step said. The page left out the calls between them, so a reader lost the path at each
change of host: `Node.onPeerMessage`, `ReplicaHost.handleReplicaMessage`, `Standby.takePayload`, `ReplicaHost.onUpdate` and
`Suspicion.applyHostReport`. It also omitted the sync before a signature, and the grace period before a conviction. Its
list of invariants repeated the simulator's.

## Unused and repeated code

A script read all class files, and listed the methods and fields that no shipped class refers to. Another listed unused
constants and schema fields. A search for runs of six equal lines found only declarations of options and credentials.

| finding | outcome |
|---|---|
| Three methods, five fields, a record component and a protocol feature had no user | Deleted |
| `service recover` accepted the status of a running 0.2.0 manager, which can no longer connect. Most cases of `ReceiptHeightsTest` used only that path. | Deleted. The cases now use signing records, with the same expected values. |
| Backups wrote proof format 1, so that 0.2.0 could read them | They write format 2, and still read both |
| Voters and the log each had their own bound on a batch's expiry. Authentication relies on their being equal. | `Batches.isValidExpiry` |
| Seven expressions used an object's index as an endorser's replica id | `Endorsements.getEndorserId` |
| An odd expiry meant "wait for votes" | No proposer asks for that any more. It is now private to `Ordering`, for the replay of old commits. |
| `drain` predicts where the log can place a learner, with its own copy of the rule | It remains, because the command has only the certified state. The two disagreed; see below. |
| The annotation in `session_id` | It remains, because stored receipts sign its position |

The rules of protocol versions 2 and 3 remain in `cordon-cluster`, because standbys replay stored commits. They are behind
named features, but spread over its packages. `cordon-replica` has 19,500 lines, and had 15,000 in 0.3.0.

## Two mistakes of this review

**A rename broke a stored format.** `Standing` became `GlobalState`, and `standing_digest` with it. The wire format has
only field numbers, but `epochs.json` has their names, so the files of 0.3.0 were refused. The selected tests passed,
because the generated vectors omit that field. `bin/upgrade-trial` found it before any release. The field has its name
again, and `test-vectors/release-0.3.0` holds such a file.

**A hang was fixed on the wrong side.** In `bin/operator-trial`, a drain waited 5 minutes for a learner. One host of the
domain could take a member but no learner, so the log avoided the empty first standby and placed nothing. Copying that
exception into `drain` left the object without its copy. It was reverted when the log began to use the first standby.

## Commands

The commands were extracted from the pages, and run in a network namespace on two cores, at 5d9bcc21 or 94caca10. Example
names and times were replaced with those of the test cluster.

| commands | result |
|---|---|
| README, gateway, client, service, configuration, command reference, change feed, search, archive, backup, export, import, both verifiers | Passed |
| Deployment, in a mount namespace, with `runuser` for `sudo` | Passed |
| Operator changes, draining, stale backups, the bad batch, new operator keys, `--resume-after-state-loss` | Passed |
| `restore objects`, `service recover` | Run only on a healthy object, which both refused |
| The test kit's `scenario`, `load` and `check`; `bin/plot-recovery`; `bin/attack-matrix --step prepare` | Passed, without a violation. The scenario saturated the cores, and over half of its requests timed out. |
| Simulator, attacks and fuzzing | Passed, with fewer seeds, behaviors or seconds |
| The contributor's Maven, format and check commands; `bin/package`; `bin/restore-trial`; `bin/upgrade-trial` | Passed, the last after the fix above |
| `WithheldBacklogTest` | Passed. A backlog shown to one validator now stalls the log for 290 ms, where the manual said 40 ms. The cause was not sought. |
| `PageStoreTrial`, with two copies of 5 MB | It reported its rate, and was stopped after 100 s |
| `bin/fault-scenarios move-back`, and `--check-only` | **Failed:** 3 of 5,000 requests failed, on two saturated cores. Its other conditions held. |
| `bin/operator-trial` | **Failed** at the hang above, after the steps up to the second restart had worked |

| not run | reason |
|---|---|
| `bin/check`, `.ci/run`, benchmarks, `bin/attack-matrix`, the other fault scenarios, `bin/feed-trial`, `--aot-cache`, `bin/train-aot-cache` | They need more cores |
| `reference-run`, `generate-preload` for 100 million prescriptions | They need a cluster of machines |
| `systemctl`, `journalctl`, `timedatectl`, `reboot`, `touch /run/cordon-clock-verified` | They need a host of their own, with systemd |
| Ansible, PKCS#11, tracing, enrolment from CSV, `bin/ansible-trial`, `bin/command-trial` | The [operators' trials](operator-trial.md) cover them |
