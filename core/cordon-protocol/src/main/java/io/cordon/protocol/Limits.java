package io.cordon.protocol;

import io.cordon.protocol.proto.Parameters;

/** Format versions, size limits and default parameters that several modules share. */
public final class Limits {
  public static final int MIN_GENESIS_FORMAT_VERSION = 1;
  public static final int GENESIS_FORMAT_VERSION = 6;
  public static final int RECEIPT_FORMAT_VERSION = 5;
  public static final int EXCLUSION_FORMAT_VERSION = 2;
  public static final int STATE_PROOF_FORMAT_VERSION = 1;

  /** The earliest protocol version whose stored state and commits this build opens. */
  public static final int MIN_PROTOCOL_VERSION = 2;

  /** The only protocol version under which this build connects and serves. */
  public static final int MAX_PROTOCOL_VERSION = 6;

  /**
   * The {@code containment_version} of a jar's new heights. The log's rules read it, so a later
   * value needs a {@link ProtocolFeature}.
   */
  public static final int CONTAINMENT_VERSION = 3;

  public static final int MAX_JDK_DIGESTS = 16;

  public static final int MAX_DOMAINS = 128;

  public static final int MAX_HOSTS = 4096;

  /** Removed domains and hosts count only toward this, so an index can exceed the limits above. */
  public static final int MAX_MEMBERSHIP_BYTES = 2 << 20;

  public static final int MAX_OBJECTS = 4096;
  public static final int MAX_REPLICA_COUNT = 64;

  /** For this long after a height, a member keeps all that a proof against a receipt needs. */
  public static final long AUDIT_WINDOW_MS = 15_000;

  public static final int MAX_AUDITED_HEADERS = 512;
  public static final int MAX_REQUEST_ID_BYTES = 32;
  public static final int MAX_REQUEST_PAYLOAD_BYTES = 16 << 10;
  public static final int MAX_RESULT_PAYLOAD_BYTES = 16 << 10;
  public static final int MAX_RETENTION_MS = 3_600_000;
  public static final int MAX_BATCH_REQUESTS = 512;
  public static final int MAX_BATCH_BYTES = 64 << 10;
  public static final int MAX_BUNDLE_BATCHES = 16;

  /** A learner proposes only for clients that the members do not answer. */
  public static final int MAX_UNORDERED_LEARNER_BATCHES = 6;

  /** A well-formed signed header, with the longest Merkle path, has about half this size. */
  public static final int MAX_SIGNED_HEADER_BYTES = 1024;

  public static final int MAX_CLIENT_MESSAGE_BYTES = 256 << 10;

  public static final int MAX_OPERATOR_CHANGE_BYTES = 64 << 10;
  public static final int CHANGE_FRAGMENT_BYTES = 2 << 10;

  public static final Parameters DEFAULT_PARAMETERS =
      Parameters.newBuilder()
          .setRoundIntervalMs(20)
          .setIdleRoundIntervalMs(100)
          .setSuspicionTimeoutMs(4_000)
          .setGracePeriodMs(20_000)
          .setPurgatoryMs(30_000)
          .setCheckpointIntervalMs(1_000)
          .setMaxRequestLifetimeMs(30_000)
          .setBatchLifetimeMs(5_000)
          .setViewWindowMs(10_000)
          .build();

  /** Every member of an active object puts one header in the log for each checkpoint. */
  private static final int CHECKPOINT_INTERVAL_MS_PER_OBJECT = 10;

  /** A lie that appears in no reply is found only at a checkpoint, so the interval stays short. */
  private static final int MAX_DEFAULT_CHECKPOINT_INTERVAL_MS = 3_000;

  /** Log time follows wall clocks that are further ahead than this only if operators confirm it. */
  public static final long MAX_CLOCK_STEP_MS = 15 * 60_000;

  /** Why requests are refused while log time is unconfirmed. */
  public static final String UNCONFIRMED_TIME_REASON =
      "hosts started with clocks over 15 minutes ahead of log time, or their clocks stepped forward soon after; correct the clocks, or after a downtime apply the operator change 'confirm_time: now'";

  /** A wall clock that differs from log time by more than this is reported. */
  public static final long CLOCK_WARNING_OFFSET_MS = 5_000;

  /** A host asks this often for a certified state, while its own is outdated. */
  public static final long STATE_PROOF_CHECK_INTERVAL_MS = 2_000;

  /** The bound of {@code Domain.site} in the schema. */
  public static final int MAX_SITE_BYTES = 64;

  /** A disk or a heap that is this full causes a warning. */
  public static final int RESOURCE_WARNING_PERCENT = 85;

  private static final int MIN_DEFAULT_ROUND_INTERVAL_MS = 8;

  private Limits() {}

  public static String describeUnsupportedVersion(int protocolVersion) {
    return "protocol version %d is outside this build's range of %d to %d; install a release that supports it"
        .formatted(protocolVersion, MIN_PROTOCOL_VERSION, MAX_PROTOCOL_VERSION);
  }

  /** Returns the defaults for a new cluster of {@code objectCount} objects. */
  public static Parameters createDefaultParameters(int objectCount) {
    return DEFAULT_PARAMETERS.toBuilder()
        .setCheckpointIntervalMs(
            Math.clamp(
                (long) objectCount * CHECKPOINT_INTERVAL_MS_PER_OBJECT,
                DEFAULT_PARAMETERS.getCheckpointIntervalMs(),
                MAX_DEFAULT_CHECKPOINT_INTERVAL_MS))
        .build();
  }

  /**
   * Returns the default of {@code round_interval_ms}. A round's cost grows with the domains, so a
   * small cluster affords shorter ones.
   */
  public static int getDefaultRoundIntervalMs(int domainCount) {
    return Math.clamp(
        domainCount + 1, MIN_DEFAULT_ROUND_INTERVAL_MS, DEFAULT_PARAMETERS.getRoundIntervalMs());
  }

  /** Returns the most time for which one round counts against a domain or member. */
  public static long getMaxCountedRoundMs(Parameters parameters) {
    return Math.max(
        parameters.getSuspicionTimeoutMs() / 32, parameters.getIdleRoundIntervalMs() * 5L / 4);
  }
}
