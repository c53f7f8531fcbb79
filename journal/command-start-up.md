# Starting `request` and `status` quickly

## Problem

From the release archive, `cordon request` took 2.4 s and `status` 2.0 s, for a request of 80 ms. A class-loading log showed 5,623 classes:

| seconds | work |
|---|---|
| 0 to 0.5 | The JVM, and picocli's reflection on every subcommand |
| 0.5 to 1.0 | Jackson and protobuf |
| 1.0 to 1.4 | Checking the signed jar of the Corretto provider, and extracting its 9.6 MB library |
| 1.4 to 2.0 | Logback, Netty and BoringSSL |
| 2.0 to 2.4 | Bouncy Castle, also signed; the state query and the request |

## Method

Four managers and the command shared three cores of a 32-core virtual machine whose load average was 34 to 77. The idle cluster kept those
cores about 40% busy. Variants ran alternately, 7 to 21 times each. Figures are medians in seconds, with the range for `request`.
Equal variants differ by up to a third between series, so compare within one.

| series | variant | `request` | `status` |
|---|---|---|---|
| 1 | 3ae0a0a5 | 2.38 (2.19 to 2.57) | 2.02 |
| | Dynamic class archive alone | 1.51 (1.34 to 1.77) | 1.43 |
| | Ahead-of-time cache alone | 1.43 (1.23 to 1.52) | 1.28 |
| 2 | One subcommand and preloaded libraries, with the ahead-of-time cache without its profiles | 0.89 (0.78 to 1.10) | 0.76 |
| | And Bouncy Castle preloaded | 0.89 (0.79 to 1.14) | 0.79 |
| | With a static class archive instead | 0.88 (0.79 to 1.16) | 0.79 |
| | A static archive of unsigned jars | 0.71 (0.55 to 0.86) | 0.61 |
| 3 | 3ae0a0a5 | 2.22 (1.66 to 2.67) | 1.85 |
| | The first launcher with that archive | 0.81 (0.71 to 0.99) | 0.71 |
| | Without preloading | 1.06 (0.84 to 1.21) | 0.84 |
| | With every subcommand | 0.87 (0.74 to 1.05) | 0.81 |
| 4 | The first launcher | 0.81 (0.75 to 1.01) | 0.69 |
| | The cache named by `stat`, not by the jars' content | 0.73 (0.66 to 0.91) | 0.66 |
| | **And `AOTClassLinking`** | 0.69 (0.63 to 0.82) | 0.59 |
| | And uncompressed native libraries | 0.66 (0.57 to 0.82) | 0.59 |
| 5 | **The chosen variant** | 0.77 (0.65 to 0.96) | 0.66 |
| | With `CORDON_NO_CLASS_CACHE=1`, run afterwards | 1.81 (1.75 to 1.90) | 1.72 |
| 6 | **The chosen variant** | 0.74 (0.60 to 0.92) | 0.65 |
| | And picocli's classes rewritten with stack maps | 0.71 (0.60 to 0.80) | 0.56 |
| 7 | 9,000 clients in the genesis file, 3ae0a0a5 | 2.51 (2.17 to 2.74) | 2.26 |
| | **The chosen variant** | 0.97 (0.87 to 1.17) | 0.83 |

The target was 0.7 s. `status` meets it with a small genesis file, and `request` met it in one of three series.

## Decision

- **A per-user archive, written after the first run.** An archive fits one build of the JDK, which the release does not include, and is not
  reproducible. The first run lists its classes, and a background process needs about 5 s to archive them. Recording a dynamic
  archive or an ahead-of-time cache instead made that run take 5 s, and printed warnings on standard output.
- **Unsigned copies of the jars, in the cache only.** The JVM archives no class of a signed jar. The installed jars stay as their makers published them.
- **Native libraries load on two threads** while picocli and the genesis file are parsed.
- **Only the named subcommand is constructed.**

## What failed, and what is left

- The guess that an archive alone would do was wrong: it left 1.4 s.
- Delaying the compiler, a larger young generation, and turning off performance counters, Netty's leak detection and its flight recorder events gained nothing.

## A second attempt

Three options had been rejected as too small or too risky. They are now in, because `request` still missed its target. The cache already holds code, so a parsed genesis file there needs no further trust.
Series 8 has means of 15 consecutive runs, and the others medians of 15 alternating runs.

| series | variant | `request` | `status` |
|---|---|---|---|
| 8 | The first attempt's launcher | 0.70 | |
| | Its JVM without the shell script | 0.64 | |
| | And picocli with stack maps, so that it is archived | 0.57 | |
| | **And the native libraries extracted once** | 0.50 | |
| | The JDK's ahead-of-time cache in place of the class archive | 0.64 | |
| | The class archive without relocation | 0.57 | |
| 9 | The first attempt | 0.62 (0.57 to 0.70) | 0.54 |
| | **Both changes, and the genesis file read on another thread** | 0.57 (0.49 to 0.75) | 0.43 |
| 10 | The same, with 300 objects and 9,000 clients; load average 58 | 1.29 (1.05 to 1.55) | 1.25 |
| | **And the validated genesis cached** | 1.16 (0.91 to 1.29) | 0.90 |

The target holds only for a small cluster on a machine with spare processor time. A command still needs about 0.75 s of that time, and takes [1 to 3 s](operator-trial.md#times-of-the-commands) without it.

## The manager

Five alternating starts of an empty host took 3.0 to 3.8 s until it had recovered its stores, 2.8 to 3.3 s with the cache's jars and libraries, and 1.5 to 1.8 s with a class archive too.
A manager does not write that archive itself, because the unit would then need writable code. `create-manager-cache` does, outside the unit.
Its training first included a request. One of 14 runs on saturated cores then failed without a message, probably at that request's timeout, so the request was dropped.

## Enrolled clients and 400 hosts

Every earlier series used a key from the genesis file. An enrolled client's `request` downloaded the whole management history to learn its id, and parsed 9,000 names in `epochs.json`.
The cache now holds that id for one operator sequence, since only an operator change can alter it. It also holds the parsed `epochs.json` and the cluster id.

| 300 objects and 9,000 clients; medians in seconds | 9db95b8d | afterwards |
|---|---|---|
| Three busy cores, 9 alternating runs: `request` of an enrolled client | 1.17 | 0.80 |
| The same, with a genesis key; `status` | 0.82; 0.73 | 0.84; 0.68 |
| `status` with 396 further hosts that only answer that query; afterwards, a loop for each core makes the handshakes | 2.15 | 1.74 |
| Four free cores, 7 domains, three clusters with 5 runs each: `request` | 0.66, 0.62, 0.64 | 0.64, 0.59, 0.46 |
| The same, `status` | 0.59, 0.55, 0.57 | 0.53, 0.48, 0.39 |
| With 40 domains and 16 objects: `request` | 0.76, 0.65, 0.70 | 0.62, 0.61, 0.79 |
| The same, `status` | 0.63, 0.57, 0.66 | 0.50, 0.49, 0.74 |

The guess that the genesis file was the bottleneck was wrong: Netty's initialization, on another thread, takes as long. Archive relocation, huge pages, Netty's allocator and its leak detection changed nothing beyond the noise.

**The target was still missed on 400 machines under load:** `request` took 1.3 to 1.7 s, and `status` 1.9 to 2.7 s. A cold JVM spends 2 ms on a handshake, and `status` makes 400. The time of `request` there was not analysed.

`init` with 9,000 clients took 29.5 s for two syncs a key, one after another. With 32 threads it took 3.7 s, in another run on the same busy disk.

## What grew with the cluster

A stub answered for 400 hosts with a real certified state of 60 kB, and gave a receipt after 300 ms. A profile and a log of class initializations showed:

| command | cause | change |
|---|---|---|
| `request` | It fetched the state from f + 1 domains, parsed 14 copies, and waited up to 200 ms for the slowest. The tracker then fetched it again. | It waits for the tracker's state, against which the receipt is verified in any case. With a service jar it still asks f + 1 domains, because the newest state selects the codec. |
| `request` | The receipt's audit dialed the other members after the result, and its end was noticed after 20, 60, 140 or 300 ms | The members are dialed with the request, and the last confirmation ends the wait |
| Both | Deriving 800 session keys took 14 ms before the first dial | A worker derives them |
| `status` | The 400 handshakes began after the state query | They overlap it. The hosts are still asked afterwards, so that no report is older than the state. |
| `status` | Counting replicas by host visited every object for every host, 52 ms; the event loops closed in turn | One pass; they close together |

The changes were measured only together. The builds ran alternately; times are seconds.

| | `request` before | after | `status` before | after |
|---|---|---|---|---|
| The stub, four busy cores; medians of 7 | 1.26 | 1.11 | 1.46 | 1.42 |
| 400 machines at 20,000 requests/s, from eight cores | 0.60, 0.73, 1.03 | 0.59, 0.61, 0.70 | 0.71, 0.72, 1.19 | 0.54, 0.78, 0.85 |
| A second trial there, with 33d72248 | 0.86, 0.86, 1.02 | 0.67, 0.74, 0.74 | 0.86, 0.91, 1.01 | 0.77, 0.77, 0.78 |

Each trial had nine runs of the new build. Their medians were 0.61 and 0.68 s for `request`, and 0.64 and 0.77 s for `status`.
Of the 18 runs, 12 of `request` and 9 of `status` met the target of 0.7 s.
**Most of the gain over the earlier 1.3 to 2.7 s is not from these changes:** the earlier build also ran about twice as fast in these trials. The earlier machines had lost up to half of their processor time, at up to twice the load.

In two logged runs of `request`, the JVM had its client after 0.2 s, its state after 0.25 to 0.28 s, and its receipt after 0.57 s. One then waited 0.16 s for the audit.
`status` spent 0.33 to 0.35 s on the handshakes and queries.

Two guesses were wrong. The genesis file and its 9,000 keys take 30 ms, beside the critical path. Opening all 90 jars takes 30 ms of processor time, so a shorter class path was not pursued.
The rest is spread over picocli, Netty and the compiler. Only a resident process would remove it, and the gateway is one.
