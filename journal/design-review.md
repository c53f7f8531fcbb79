# Model review of the design and the manual

A model that wrote none of the code followed one request and one conviction from `docs/architecture.md`, read the production
modules, searched for repeated code, unused members and vague names, and ran the commands of the operator and user pages from the
release archive on clusters of 5 to 7 managers. It read the changes for floods, late members and session tags only in part.
It was no security review: see [review-log.md](review-log.md) and [review-groups.md](review-groups.md).

## Structure

The module boundaries held. The difficulty was inside the modules: flat packages of over 40 classes, and names with two meanings.

| finding | change |
|---|---|
| The overview named no classes, and several of its terms were undefined | Each step names its classes; the glossary is longer |
| Nothing showed the order in which a package's classes work | `package-info.java` groups them. Subpackages would have made most package-private state public. |
| `Replica`, `Checkpoint` and `Node` each named two things, and `ClusterView` was no *view* | `MemberState`, `LogCheckpoint`, `TrieNode`, `LocalClusterState` |
| Two command files held all their subcommands; options and the reading of a genesis file were repeated | One file for each subcommand, picocli mixins, `ClusterFiles` |
| Four classes kept a token bucket for each source; two forwarded every method of `Environment` | `SourceLimiter`, `ForwardingEnvironment` |
| Repeated checks of a header's signature and of a host's placement | One method each |
| Unused: `keygen --client-id`, two fixture listeners, a setter, 27 warning suppressions | Removed |
| Methods without a noun, and metaphors in names and comments | Renamed or rewritten; `plan --json` now says `tolerates_host_loss` |

## Defects

| finding | how it was found | now |
|---|---|---|
| `request --receipt` with an unwritable path executed the request and lost the receipt | Run | Checked before sending |
| `audit` with a key that lacks the audit role would report a violation of P3 | Read | Exit status 2 |
| `change sign` accepted any key silently | Run | Warns if it is no operator key of the genesis file |
| The gateway refused `HEAD` on its health endpoints, and ignored a list in `Prefer` | Run | Both work |
| Messages showed Java exception names and advice on parser features | Run | They name the file and the cause |
| A jar of an earlier version could come first on a launcher's class path | Read | The jar is chosen by version |
| The limit on accepted connections was per IPv6 address, so one host could evade it | Read | Per /64, like the other limits |
| A dropped verification job could keep a batch from ever reaching its quorum of signatures | Read | The overflow is handled |

The `variants` tool wrote 59 variants of the host inventory, 27 of `cluster.yaml` and 26 of a records file, with other
encodings, line ends and number formats. None was misread or caused a crash, and each rejection named its cause.

`bin/operator-trial` passed afterwards with `TRIAL_LOAD_SECONDS=240`: 24,000 requests and no failure. A first run, at a load
average of about 80, failed because its 150 s of load ended before the last restart.

## Left alone

- **Two YAML readers** (`ManagerConfig`, `SpecValue`). They differ on blank values and in their messages.
- **Words with two meanings.** *Vote*, *certificate* and *candidate* differ between the log and the groups, and a
  `replica.Replica` is a *copy*. The package pages and the glossary say so. Metrics and schemas use these words.
- **One-word methods** that follow a Java or storage convention: `get`, `put`, `send`, `start`, `close`, `schedule`.
- **A flag in the parity of a batch's expiry** (`Batches.awaitsAllVotes`). It is obscure, but it leaves the vote format unchanged.
- **`DomainLimiter` beside `SourceLimiter`,** and the two walks of the epoch chain in `ReceiptRecords` and `RecordVerifier`.
- **Log messages in several styles.** The scenario scripts parse them.
- **Small repeats in tests,** such as scripted clients and disk wrappers.
- **Limits that operators meet,** all in the manual: backups are not encrypted, a drain always moves data, and a receipt record
  grows with each epoch.

## Not run

- The service unit under a real systemd.
- `restore objects`, readmission and `evidence export` by hand. `BackupIT` and `bin/operator-trial` cover them.
- `.ci/run` as a whole on a fresh machine, and the pip fallback of `bin/check-python`. The conda-forge paths for the JDK, Node
  and the Python linters were run.
