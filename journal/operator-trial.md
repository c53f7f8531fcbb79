# The operator trial

**Question.** Can a team deploy and operate Cordon with the documented commands alone, under load, with no failed request?

`bin/operator-trial` is those commands in order. The model that wrote the deployment page and the runbook also wrote the script,
so the trial shows that they work, not that a stranger understands them.

It starts 5 domains (one with three hosts) with 12 objects of 4 replicas, from keys generated per host, and sends 100 requests/s
from 20 clients. Meanwhile it authorizes a prescription with curl, adds a domain, revokes one client and enrols another, waits for
the exclusion of a host that lies, readmits its domain under a new key, switches the service from the built-in version to a jar
of the same code, and drains and restarts all 8 hosts. All 10 JVMs share a busy 32-core machine, on loopback, with C1 only.

| run | launcher | commit | CPU priority | failed | p50 / p99 / max ms | purgatory | violations |
|---|---|---|---|---|---|---|---|
| 1 | Archive | Working tree | No; load average 100 | **106 of 22,000** | 274 / 4,262 / timeout | The added host | 0 |
| 2 | Archive | Working tree | Yes | 0 of 15,000 | 64 / 93 / 233 | None | 0 |
| 3 | Clone of a `file://` URL | 23427d1 | Yes | 0 of 15,000 | 68 / 98 / 302 | None | 0 |
| 4 | Archive | 51209fc | Yes | 0 of 15,000 | 64 / 93 / 296 | None | 0 |

Run 1 was starved of CPU: single commands took over 10 s, and event loops were up to 1.1 s late. Its failures came in two
bursts, of 8 s and 3 s, each within 15 s after a domain was admitted, mostly with `OVERLOADED`. An admitted domain counts toward D
before its manager can start, so there is no slack for a slow host among 5 or 6 domains. That explanation fits the times but was
not isolated; with CPU priority the same steps took no request above 302 ms. Nothing in the protocol was changed for it.

## What the trial and its tests found

| finding | change |
|---|---|
| The checker took hosts and group sizes from genesis, so it would reject receipts from added hosts | `check --audit` reads them from the certified records, and requires a quorum of one view. Changed roles and service settings remain unsupported. |
| The checker's audit had no service jars, which evidence needs after an upgrade | It reads `services/` |
| `docs/openapi.yaml` is a symbolic link, and dangled in the archive | `bin/package` copies its target; a test follows the links |
| The example service compiled only against the checkout | Its class path also covers `lib/` |
| During a stall the page listed every domain as silent, since none creates blocks | It refers to `cordon status`, which asks all hosts |
| No alert covered a full disk or a missing jar | The gauge `cordon_ready` |
| A revoked client learns it only at its timeout, as an unknown outcome with the hosts' reason | None: refusals are not certified |

## Decisions

- **Readiness notification means "listening", not "serving".** Waiting for `/readyz` would block `systemctl start` on the first
  hosts until a quorum exists, and make systemd kill healthy managers during a stall.
- **The page is rendered on the server, without scripts.** The event loop copies one reference per object, at most once a second.
- **Its timeline compares successive states of the feed.** The management history would survive restarts, but only standbys have
  it. The price is that the timeline starts when the manager does.
- **Cluster-wide alerts take the median over hosts.** With `max`, one compromised host could page the operators at will.

## Not tested

No systemd ran as PID 1. The unit passes `systemd-analyze verify` and scores 1.7 in `systemd-analyze security`; a test receives
`READY=1` on a socket. Once, the installation steps ran in a mount namespace as an unprivileged user with read-only key and
configuration files, and all 97 system calls that `strace` saw from that manager were in `@system-service`.

## Repeat on 1361676

The archive and a clone were tried side by side: each certified 15,000 of 15,000 requests with no violation and no
purgatory, at a p99 of 103 and 111 ms.

## Times of the commands

The release archive of e8fc597a ran outside the checkout. Commands, managers and the load shared three cores of a 32-core machine whose load average was 55 to 90.
Times are seconds, of single runs, except medians of 5 to 11 for the first three rows. The small cluster under load ran an earlier build, which cached classes only for those rows.

| command | 4 objects, idle | 4 objects, under load | 300 objects and 9,000 clients, idle | the same, under load | and 400 hosts |
|---|---|---|---|---|---|
| `request` | 0.92 | 1.75 | 1.01 | 3.07 | 0.99 |
| `status` | 0.66 | 1.49 | 0.79 | 3.28 | 1.33 |
| `top` | 0.80 | 2.07 | 1.16 | 4.06 | 1.51 |
| `plan`; `init`; `init-host` | 1.4; 2.8; - | | -; 11.1; - | | 6.1; 19.9; 2.0 |
| `cluster up`; `cluster down` | 12.1; 1.5 | | 8.5; 2.0 | | |
| `keygen` in a token | | 5.0 | | 1.5 | |
| Rotating a client's key: `prepare`; `sign` with a token; `submit` | | 7.1; 5.5; 9.9 | | 3.7; 1.8; 6.7 | |
| Enrolling 3 or 9,000 clients, likewise | | 6.0; 3.7; 7.3 | | 15.9; 4.4; 29.4 | |
| `clients`; `change list`; `epochs`; `audit` | | 7.0; 3.9; 2.7; 3.3 | | 5.7; 5.0; 2.2; 4.6 | |
| `drain`; `drain --cancel`; `wait` | | 4.8; 4.4; 2.6 | | 6.2; 4.2; 3.2 | |
| `backup`; `verify`; `export` | | 6.2; 2.1; 3.3 | | 109; 23; 24 | |

Idle clusters had four managers and loaded ones five. Of the 400 hosts only four ran, so no command made 400 handshakes. `restore`, `evidence export` and `service` were not timed.
Two other pharmacies sent 7,272 and 6,564 requests through one gateway process, and none failed.

Two times need work. After 9,000 enrolments each object's proof in a backup has 1.9 MB, so a backup of 3,000 prescriptions took 535 MB. And after a cancelled drain, the 300 objects needed 109 s to have all their copies.

`bin/ansible-trial` restarted five domains under load, with an interruption, and none of its 27,000 requests failed. Its first run stopped because 240 s of load ended before the restart did.

## The command trial

`bin/command-trial` now repeats these commands, and [the manual](../docs/cli.md#times) has its times. Eight pharmacies sent 10,560 and 12,800 requests through one gateway process, and none failed.
The encrypted export, and a cluster restored from the encrypted backup and archive, had every write that was confirmed before them. The backup's size is [fixed](backup-and-restore.md#shared-proofs).
The 109 s after a cancelled drain were not the command's, which takes 3 s. At ff38cb73 the host built its 300 copies one at a time, in 71 s.
At 3c5e6204, after changes to placement, that took 9.9 s in one run, and none of 8,980 requests failed.

## A real systemd

`install.yml` and `upgrade.yml` ran over SSH against one Debian 12 host, in QEMU 7.2 with software emulation and without load. The unit waited for NTP until the runbook's override, reported readiness,
used the class archive and served in its sandbox. After SIGKILL it restarted and still had a confirmed write.

- With three emulated processors, at least six starts of the JVM crashed, which failed `upgrade.yml` twice. Each crash was at the entry of a different JDK method that C1 had compiled.
  With one processor the playbook passed, in one run. Stale translations in the emulator would explain both, but that was not proven.
- `change prepare` could not load a service jar within its 20 s under emulation, so a jar's child JVM has not run in the unit's sandbox.
- Neither Debian nor the available conda-forge packages had Grafana.

## The last trials

The release archive ran outside the checkout. Each trial's processes shared four cores of a machine whose load average was 34 to 80.

| trial | commit | result |
|---|---|---|
| `bin/ansible-trial` | e7dca462 | Passed in 850 s: 0 of 27,000 requests failed, with a p99 of 411 ms |
| `bin/command-trial` | 33d72248 | Passed: 0 of 8,620 |
| Traces and the dashboard | 33d72248 | 0 of 5,704, while the collector hung for 25 s and a manager was killed |
| The reproductions of the operators' bugs of 0.3.0, except the demo's ports | 33d72248 | None shows its bug |
| `bin/operator-trial` | Just after 94caca10 | **Failed:** a drain did not end, and 761 of 15,000 requests failed |
| The same | 33d72248 | **Failed:** 340 of 15,000. The load also ended before the last six restarts, so the history was not checked. |

**The drain.** One host of a domain was draining, one had room for a member alone, and the first standby was empty. The planner dropped the first standby because the second host was eligible,
and then dropped that host because it had no room for a learner. It now falls back to the first standby. Only `HostSelectionTest` shows this fix: the second trial's `drain` also had an exception for that case, which was then [reverted](manual-review.md).

**The failed requests** all followed `set_service`, which replaced the built-in service with a jar. Every host started its service process at the activating height.
That took 0.75 s, loading the jar 0.5 s more, and both 1.7 s of the child's processor time. The hosts now start the process when operators ask for their jars, which runs none of a jar's code.
The longest outage fell from 13.2 to 9.2 s, in one run each. Loading and compiling the jar remain. Doing that earlier would run the code of a jar that nobody has signed.

**Traces.** A receiver decoded the export with OpenTelemetry's Python schemas; no real collector ran. All 173 sampled requests arrived, with their stages and without request data.
A failed export printed a stack trace in the JDK's format, and is now one JSON line.

**The dashboard.** Prometheus ran the example configuration, and every query had a series. They showed 53.8 requests/s and a median of 149 ms, where the callers measured 53.2 and 136, and then the killed host.
No alert was pending 25 s after the kill, because Prometheus evaluates rules once a minute. The example now sets 5 s.
