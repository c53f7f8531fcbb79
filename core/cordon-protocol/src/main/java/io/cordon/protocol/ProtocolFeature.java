package io.cordon.protocol;

import io.cordon.protocol.proto.GlobalStateOrBuilder;

/**
 * The rules that differ between protocol versions. A standby replays stored commits, and a verifier
 * reads stored records, under the version that was active when they were written.
 */
public enum ProtocolFeature {
  /** Results, checkpoints and authenticated batches need more than f domains. */
  ENDORSEMENTS(3),
  /** A certified checkpoint of a group with q at most f can be refuted, and a dispute reopens. */
  CHECKPOINT_REFUTATION(3),
  /** The order entries below a settled checkpoint are retained. */
  SETTLED_ORDER_RETENTION(3),
  /** Claims that a batch is missing expire, and further domains are queried before it is lost. */
  LOST_BATCH_QUERIES(3),
  /** The content of earlier execution configurations is bounded. */
  BOUNDED_CONFIGS(3),
  /** A change that removes hosts is refused if it would lose a shard, unless it allows that. */
  REMOVAL_CHECKS(3),
  /** A restore names its backup's height, and ignores trailing markers. */
  RESTORE_HEIGHTS(3),
  /** The state lists removed operator keys. */
  FORMER_OPERATOR_KEYS(3),
  /** The clock reports of silent domains expire, and agreeing domains outvote the others. */
  CLOCK_REPORT_EXPIRY(3),
  /** The last pending checkpoints of a shard are spaced further apart. */
  CHECKPOINT_RESERVE(3),
  /** Candidates report progress, keep their vacancy while they advance, and move if they stall. */
  CANDIDATE_PROGRESS(3),
  /** After missed attempts, candidates are placed in more domains and beyond the transfer slots. */
  WIDE_PLACEMENT(3),
  /** A new member cannot drain until probes could have observed it. */
  DRAIN_DELAY(3),
  /** The management history records the start and the end of a drain. */
  DRAIN_RECORDS(3),
  /** A view change records what former members reported, and whether the group shrank. */
  VIEW_CHANGE_DETAILS(3),
  /** Complaints mark slow domains, and convict late domains of one host. */
  DOMAIN_COMPLAINTS(3),
  /** Corroborations count within one epoch and one timeline, and not from the accused domain. */
  SCOPED_CORROBORATIONS(3),
  /** Boot ids in blocks reveal a possible rollback, after which views are renumbered. */
  ROLLBACK_DETECTION(3),
  /** Peers report a validator that is catching up, which delays its conviction. */
  CATCH_UP_REPORTS(3),
  /** An epoch ends only with attestations of domains that keep a majority of their standbys. */
  SURVIVING_ATTESTERS(3),
  /** Blocks activate a protocol version, and operators cannot. */
  AUTOMATIC_ACTIVATION(4),
  /** A block whose content or payload is not canonically encoded has no records. */
  CANONICAL_BLOCKS(4),
  /** Operator changes with different subjects commute, and the log assigns client ids. */
  INDEPENDENT_CHANGES(4),
  /** The votes of a block that is far ahead of log time count later. */
  DEFERRED_VOTES(4),
  /** A shard's state commits to the history of its changes. */
  CHANGE_CHAINS(4),
  /** Any vacancy without a candidate shortens purgatory, not only one that endangers a quorum. */
  VACANCY_RELEASES(4),

  /** Removed domains and hosts do not count toward the limits on their numbers. */
  UNCOUNTED_REMOVALS(4),
  /** Operators remove hosts of only one domain until a later checkpoint has settled. */
  REMOVAL_BUDGET(4),

  /**
   * Complaints about withholding add up over a host's members. The members of a host in purgatory
   * and of a lagging domain are displaced where they delay their group.
   */
  HOST_COMPLAINTS(4),

  /** Copies move between the hosts of a domain, by load. */
  BALANCING(4),

  /** Domains outside a group hold complete copies of its shard. */
  LEARNERS(4),

  /** Q - 1 domains attest the end of an epoch. The genesis file's version enables it. */
  QUORUM_EPOCH_ENDS(5),

  /** The record of an operator change has the {@code submission_id} of the applied copy. */
  SUBMISSION_IDS(5),

  /** An added host is down until its domain reports it. */
  UNHEARD_HOSTS(5),

  /** A report in a block that is far ahead of log time convicts its host only after a delay. */
  DELAYED_HOST_CONVICTIONS(5),

  /** An operator change's expiry is not checked against a log time that is known to be old. */
  CURRENT_CHANGE_EXPIRY(5),

  /** Order entries mark the heights of an older jar that no earlier release has executed. */
  REQUEST_ISOLATION(5),
  /** A shard orders no request until f + 1 domains have held its state, unless that is waived. */
  CONFIRMED_HOLDERS(5),
  /** A removal of hosts waits until f + 2 domains store every write without them. */
  DELAYED_REMOVALS(5),
  /** A bundled vote counts for no replica that became complete after the vote was committed. */
  CURRENT_BUNDLE_VOTERS(5),
  /** An abandonment outlasts later views, unless unfenced members can have signed a request. */
  LATER_RECOVERY_VIEWS(5),
  /** The global state lists long downtimes, which do not age the change history. */
  LISTED_DOWNTIMES(5),
  /** The cluster state lists the changes of the service, with their retentions. */
  SERVICE_HISTORY(5),
  /** The certified state lists the proven domains behind an exclusion alarm. */
  PENDING_EXCLUSIONS(5),
  /** A recovery delays only the moves of its own shard. */
  LOCAL_RECOVERIES(5),
  /** Further learners need the complaints of more than n - q members. */
  CORROBORATED_PROOFS(5),
  /** A vacancy expires the learners that have stopped reporting. */
  VACANCY_EXPIRY(5),
  /** The certified state lists successors, and the sizes to which groups grow. */
  CERTIFIED_TARGETS(5),

  /**
   * Copies that a shard can spare wait for their domain, and learners' timeouts follow progress.
   */
  REPAIR_BY_NEED(6),

  /** Change blocks list the results of idempotent requests that wrote nothing. */
  RETAINED_RESULTS(6),

  /** A bundled vote counts only while its host has exactly the replica ids that cast it. */
  BOUND_BUNDLE_VOTES(6),

  /** A member that does not answer, or yields to a better rank, becomes a learner under its id. */
  SUBSTITUTION(6),

  /** A cluster whose genesis file lacks {@link #QUORUM_EPOCH_ENDS} states it in each membership. */
  LATER_QUORUM_EPOCH_ENDS(6),

  /** The global state has the log time of the last restore or abandonment. */
  DISCARD_TIME(6),

  /** New heights of a jar run under the current containment version, and on a named JDK. */
  CURRENT_CONTAINMENT(6),

  /** Responders can quarantine hosts, and registrars can enrol and revoke pharmacies. */
  DELEGATES(6),
  /** The global state lists the domains that misbehave without proof. */
  ATTRIBUTION(6),
  /** A new epoch keeps the demotions of the log's anchors. */
  LASTING_DEMOTIONS(6),
  /** A genesis file can group objects into shards, and operators can split those. */
  SHARDS(6);

  private final int firstVersion;

  ProtocolFeature(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public boolean isEnabled(int protocolVersion) {
    return protocolVersion >= firstVersion;
  }

  public boolean isEnabled(GlobalStateOrBuilder globalState) {
    return isEnabled(globalState.getProtocolVersion());
  }
}
