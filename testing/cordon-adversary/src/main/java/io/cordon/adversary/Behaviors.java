package io.cordon.adversary;

import static io.cordon.adversary.BehaviorChain.chainBehaviors;

import io.cordon.adversary.WithholdRepliesBehavior.Tactic;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** The behaviors by name. The simulator draws from all that are listed here. */
public final class Behaviors {
  /** A simulated run of these behaviors costs about ten times as much as any other. */
  public static final Set<String> COSTLY_NAMES =
      Set.of("fill-probes", "large-batches", "outrun-members", "repeat-heights", "flood-gaps");

  /** These act only in a cluster whose objects share shards, so {@link #getNames} omits them. */
  public static final List<String> SHARD_NAMES =
      List.of("cross-shard", "forge-split-checkpoint", "forge-split-start", "stall-split");

  public static final String FORGE_CHANGES = "forge-changes";

  /**
   * These need readers of the change feed, learners or a given placement, so {@link #getNames}
   * omits them.
   */
  private static final Set<String> TARGETED_NAMES =
      Set.of(
          FORGE_CHANGES,
          "attract-requests",
          "delay-replies",
          "delay-reports",
          "drop-requests",
          "exploit-margins",
          "false-rates",
          "feign-overtaken",
          "lengthen-rounds",
          "shorten-rounds",
          "steer-substitutes",
          "withhold-in-turn",
          "feign-backlog",
          "feign-overload",
          "invalid-tags",
          "lag-learners",
          "split-bundles");

  private record Definition(Function<AttackContext, Behavior> factory, List<String> actions) {}

  private static final Map<String, Definition> DEFINITIONS =
      Map.ofEntries(
          defineBehavior("silent", SilentBehavior::new, "messages_dropped"),
          defineBehavior("slow", SlowBehavior::new, "messages_delayed"),
          defineBehavior(
              "lag-learners", LagLearnersBehavior::new, "items_withheld", "items_delayed"),
          defineBehavior("attract-requests", AttractRequestsBehavior::new, "requests_delayed"),
          defineBehavior("delay-replies", DelayRepliesBehavior::new, "messages_delayed"),
          defineBehavior("delay-reports", DelayReportsBehavior::new, "reports_delayed"),
          defineBehavior("drop-requests", DropRequestsBehavior::new, "requests_dropped"),
          defineBehavior("false-rates", FalseRatesBehavior::new, "rates_forged"),
          defineBehavior("feign-overtaken", FeignOvertakenBehavior::new, "gaps_feigned"),
          defineBehavior("withhold-in-turn", WithholdInTurnBehavior::new, "frames_altered"),
          defineBehavior(
              "steer-substitutes", SteerSubstitutesBehavior::new, "batches_proposed", "complaints"),
          defineBehavior("lengthen-rounds", Behaviors::createLongRounds, "requests_forged"),
          defineBehavior(
              "shorten-rounds",
              attack -> new FalseIntervalBehavior(attack, /* requestedMs= */ 1),
              "requests_forged"),
          defineBehavior(
              "exploit-margins",
              attack ->
                  chainBehaviors(
                      new AttractRequestsBehavior(attack),
                      new DelayRepliesBehavior(attack),
                      createLongRounds(attack)),
              "requests_delayed",
              "messages_delayed",
              "requests_forged"),
          defineBehavior("split-bundles", SplitBundlesBehavior::new, "bundles_split"),
          defineBehavior("cross-shard", CrossShardBehavior::new, "batches_proposed"),
          defineBehavior(
              "forge-split-checkpoint",
              attack ->
                  new ObstructSplitBehavior(attack, ObstructSplitBehavior.Tactic.FORGE_CHECKPOINT),
              "roots_forged"),
          defineBehavior(
              "forge-split-start",
              attack -> new ObstructSplitBehavior(attack, ObstructSplitBehavior.Tactic.FORGE_START),
              "roots_forged"),
          defineBehavior(
              "stall-split",
              attack -> new ObstructSplitBehavior(attack, ObstructSplitBehavior.Tactic.WITHHOLD),
              "reports_withheld",
              "joins_withheld"),
          defineBehavior("invalid-tags", InvalidTagsBehavior::new, "tags_forged"),
          defineBehavior("feign-overload", FeignOverloadBehavior::new, "requests_refused"),
          defineBehavior(
              "feign-backlog",
              attack -> new WithholdRepliesBehavior(attack, Tactic.FEIGN_BACKLOG),
              "answers_delayed"),
          defineBehavior("wrong-reply", WrongReplyBehavior::new, "headers_forged"),
          defineBehavior(
              "equivocate", EquivocateBehavior::new, "twin_blocks", "conflicting_headers"),
          defineBehavior("forge-receipt", ForgeReceiptBehavior::new, "replies_inspected"),
          defineBehavior("fork", ForkBehavior::new, "writes_discarded", "batch_variants"),
          defineBehavior(
              "covert-fork", CovertForkBehavior::new, "writes_discarded", "results_withheld"),
          defineBehavior(
              "withhold-replies",
              attack -> new WithholdRepliesBehavior(attack, Tactic.DELAY_OR_IGNORE),
              "votes_withheld",
              "headers_withheld",
              "answers_delayed"),
          defineBehavior(
              "select-witnesses",
              attack -> new WithholdRepliesBehavior(attack, Tactic.SELECT_WITNESSES),
              "answers_delayed",
              "demands_ignored"),
          defineBehavior(
              "delay-answers",
              attack -> new WithholdRepliesBehavior(attack, Tactic.DELAY_IN_BURSTS),
              "answers_delayed"),
          defineBehavior(
              "feign-gap",
              attack -> new WithholdRepliesBehavior(attack, Tactic.FEIGN_GAP),
              "gaps_feigned"),
          defineBehavior(
              "outrun-members",
              attack ->
                  chainBehaviors(
                      new StarveMembersBehavior(attack, StarveMembersBehavior.Tactic.OUTRUN),
                      createFalseProbes(attack)),
              "batches_proposed",
              "probe_requests"),
          defineBehavior(
              "fill-probes",
              attack ->
                  chainBehaviors(
                      new WithholdRepliesBehavior(attack, Tactic.DELAY),
                      new FillProbesBehavior(attack)),
              "answers_delayed",
              "probe_requests"),
          defineBehavior(
              "repeat-heights",
              attack -> new LargeGapsBehavior(attack, LargeGapsBehavior.FILLING_REPEAT_COUNT),
              "gaps_feigned"),
          defineBehavior(
              "flood-gaps",
              attack ->
                  chainBehaviors(
                      new LargeGapsBehavior(attack, /* repeatCount= */ 1),
                      createFalseProbes(attack),
                      new FalseComplaintsBehavior(attack)),
              "gaps_feigned",
              "probe_requests"),
          defineBehavior("large-batches", LargeBatchesBehavior::new, "batches_proposed"),
          defineBehavior(
              "starve-members",
              attack -> new StarveMembersBehavior(attack, StarveMembersBehavior.Tactic.DELAY),
              "batches_proposed",
              "transfer_items_withheld"),
          defineBehavior(
              "starve-and-probe",
              attack ->
                  chainBehaviors(
                      new StarveMembersBehavior(
                          attack, StarveMembersBehavior.Tactic.DELAY_IN_BURSTS),
                      createFalseProbes(attack)),
              "batches_proposed",
              "probe_requests",
              "complaints"),
          defineBehavior(
              "false-witness",
              attack ->
                  chainBehaviors(
                      new FalseWitnessBehavior(attack), new FalseComplaintsBehavior(attack)),
              "false_demands",
              "complaints"),
          defineBehavior("false-endorse", FalseEndorseBehavior::new, "proofs_invented"),
          defineBehavior("hold-vacancy", HoldVacancyBehavior::new, "resignations", "false_joins"),
          defineBehavior(
              "rotate-hosts", RotateHostsBehavior::new, "messages_dropped", "drain_requests"),
          defineBehavior(
              "withhold-data",
              WithholdDataBehavior::new,
              "batches_withheld",
              "transfer_items_withheld",
              "blocks_withheld"),
          defineBehavior("corrupt-snapshot", CorruptSnapshotBehavior::new, "chunks_corrupted"),
          defineBehavior(
              "false-accuse",
              Behaviors::createAccusations,
              "probe_requests",
              "complaints",
              "corroborations",
              "evidence_rejected"),
          defineBehavior(
              "frame",
              FrameBehavior::new,
              "evidence_rejected",
              "checkpoint_headers_forged",
              "checkpoints_refuted"),
          defineBehavior(
              "steer-placement",
              SteerPlacementBehavior::new,
              "drain_requests",
              "false_joins",
              "impersonations"),
          defineBehavior(FORGE_CHANGES, ForgeChangesBehavior::new, "replies_altered"),
          defineBehavior("stall", StallBehavior::new, "joins_withheld", "anchors_delayed"),
          defineBehavior(
              "valid-flood",
              attack ->
                  chainBehaviors(
                      new ValidFloodBehavior(attack),
                      new FloodVoteQueue(),
                      createFalseProbes(attack)),
              "probe_requests",
              "batches_proposed",
              "complaints",
              "block_bytes",
              "log_requests",
              "transfer_requests"),
          defineBehavior(
              "flood",
              attack ->
                  chainBehaviors(
                      new FloodBehavior(attack),
                      new FloodVoteQueue(),
                      new FalseWitnessBehavior(attack),
                      createAccusations(attack)),
              "probe_requests",
              "batches_proposed",
              "complaints",
              "evidence_rejected",
              "block_bytes",
              "future_blocks"));

  private Behaviors() {}

  public static List<String> getNames() {
    return getAllNames().stream()
        .filter(name -> !TARGETED_NAMES.contains(name) && !SHARD_NAMES.contains(name))
        .toList();
  }

  public static List<String> getAllNames() {
    return Stream.concat(DEFINITIONS.keySet().stream(), Stream.of(MixedBehavior.NAME))
        .sorted()
        .toList();
  }

  /** Creates the behaviors {@code names} for one process. */
  public static List<Behavior> createBehaviors(
      List<String> names,
      HostContext host,
      Coalition coalition,
      AttackCounters counters,
      long floodIntervalMs) {
    if (names.isEmpty()) {
      return List.of();
    }
    return createBehaviors(names, host, coalition, counters, floodIntervalMs, () -> true);
  }

  /** Creates behaviors that act only while {@code enabled} holds. */
  static List<Behavior> createBehaviors(
      List<String> names,
      HostContext host,
      Coalition coalition,
      AttackCounters counters,
      long floodIntervalMs,
      BooleanSupplier enabled) {
    Observations observations = new Observations(coalition);
    List<Behavior> behaviors = new ArrayList<>(List.of(observations));
    for (String name : names) {
      checkName(name);
      AttackContext attack =
          new AttackContext(
              name, host, coalition, counters, observations, floodIntervalMs, enabled);
      behaviors.addAll(
          name.equals(MixedBehavior.NAME)
              ? MixedBehavior.createParts(attack)
              : List.of(MixedBehavior.createPart(attack, name, () -> true)));
    }
    return behaviors;
  }

  /** Returns the counters that are positive, over the coalition, after an attack under load. */
  public static List<String> listRequiredCounters(String name) {
    return name.equals(MixedBehavior.NAME)
        ? MixedBehavior.REQUIRED_COUNTERS
        : Objects.requireNonNull(DEFINITIONS.get(name)).actions().stream()
            .map(action -> name + "." + action)
            .toList();
  }

  private static Map.Entry<String, Definition> defineBehavior(
      String name, Function<AttackContext, Behavior> factory, String... actions) {
    return Map.entry(name, new Definition(factory, List.of(actions)));
  }

  private static Behavior createLongRounds(AttackContext attack) {
    return new FalseIntervalBehavior(attack, /* requestedMs= */ 1_000);
  }

  private static Behavior createFalseProbes(AttackContext attack) {
    return chainBehaviors(new FalseProbeBehavior(attack), new FalseComplaintsBehavior(attack));
  }

  private static Behavior createAccusations(AttackContext attack) {
    return chainBehaviors(new FalseAccuseBehavior(attack), createFalseProbes(attack));
  }

  static Behavior createBehavior(AttackContext attack) {
    return Objects.requireNonNull(DEFINITIONS.get(attack.behaviorName())).factory().apply(attack);
  }

  /** Throws {@link IllegalArgumentException} if {@code name} is unknown. */
  public static void checkName(String name) {
    if (!getAllNames().contains(name)) {
      throw new IllegalArgumentException(
          "unknown behavior '" + name + "'; expected one of " + getAllNames());
    }
  }
}
