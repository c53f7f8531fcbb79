package io.cordon.protocol;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The records that a block may carry. The quotas follow from the genesis and the number of domains,
 * and never from the load or the duration of a round, so hostile domains cannot raise a round's
 * cost.
 */
public final class PayloadLimits {
  /** The range of the genesis parameter {@code block_payload_bytes}. */
  public static final int MIN_CONFIGURED_BYTES = 8 << 10;

  public static final int MAX_CONFIGURED_BYTES = 446 << 10;

  private static final int MAX_VOTE_QUOTA = 2048;
  private static final int MAX_REPORT_QUOTA = 128;

  /** All replicas of a domain can report a checkpoint, or join, in this many rounds. */
  private static final int REPORT_ROUNDS = 8;

  /** A record's field tag and length. */
  private static final int FRAMING_BYTES = 4;

  /** Each domain gets at least its share of this many votes a round, within the next two limits. */
  private static final int MIN_ROUND_VOTES = 6_400;

  private static final int MIN_SHARE_VOTES = 160;
  private static final int MAX_SHARE_VOTES = 256;

  /** A payload has room for votes of this size, or for other records in their place. */
  private static final int TYPICAL_VOTE_BYTES = 48;

  /**
   * A block has room for this many votes of each copy in a domain, and for a report of a quarter of
   * them.
   */
  private static final int VOTES_PER_COPY = 2;

  private static final int COPIES_PER_REPORT = 4;

  /** The limit before {@link ProtocolFeature#BOUND_BUNDLE_VOTES}. */
  private static final int MAX_UNBOUND_BUNDLE_VOTE_BYTES = 42;

  private final Genesis genesis;
  private final boolean bindsBundleVotes;
  private final boolean hasLearners;
  private final int configuredVoteQuota;
  private final long shardCount;
  private final long replicaCount;
  private final long meanGroupSize;

  /** The most shards that pin one domain, which can be far above a domain's even share. */
  private final long maxPinnedCount;

  public PayloadLimits(Genesis genesis, int protocolVersion) {
    this.genesis = genesis;
    bindsBundleVotes = ProtocolFeature.BOUND_BUNDLE_VOTES.isEnabled(protocolVersion);
    hasLearners = ProtocolFeature.LEARNERS.isEnabled(protocolVersion);
    List<InitialShard> shards = InitialShard.listShards(genesis);
    shardCount = InitialShard.getMaxShardCount(genesis);
    long initialCount = Math.max(1, shards.size());
    replicaCount =
        shards.stream().mapToLong(InitialShard::replicaCount).sum() * shardCount / initialCount;
    meanGroupSize = replicaCount / Math.max(1, shardCount);
    maxPinnedCount =
        shards.stream()
                .flatMap(shard -> shard.pinnedDomains().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max)
            * shardCount
            / initialCount;
    configuredVoteQuota =
        genesis.getParameters().getBlockPayloadBytes() / PayloadSection.VOTES.getMaxRecordBytes();
  }

  /**
   * Returns the most records of {@code section} in one block. The votes suffice for a batch of
   * every proposer in every second round, which is the highest rate that probes can demand.
   */
  public int getQuota(PayloadSection section, Roster roster) {
    long domainReplicaCount = countDomainReplicas(roster);
    long domainCopyCount = hasLearners ? countDomainCopies(roster) : 0;
    return switch (section) {
      case VOTES ->
          Math.clamp(
              Math.max(
                  configuredVoteQuota,
                  Math.max(
                      domainReplicaCount * meanGroupSize / 2, domainCopyCount * VOTES_PER_COPY)),
              section.getMinQuota(),
              MAX_VOTE_QUOTA);
      case BUNDLE_VOTES ->
          Math.clamp(domainCopyCount * VOTES_PER_COPY, section.getMinQuota(), MAX_VOTE_QUOTA);
      case CHECKPOINT_REPORTS, JOINS ->
          Math.clamp(
              Math.max(domainReplicaCount / REPORT_ROUNDS, domainCopyCount / COPIES_PER_REPORT),
              section.getMinQuota(),
              MAX_REPORT_QUOTA);
      default -> section.getMinQuota();
    };
  }

  /**
   * Returns the size limit of a payload, which hostile domains can fill in every round. It holds
   * one vote of each copy, or all that probes can demand of the members. The sections share it, so
   * they cannot all fill their quotas at once.
   */
  public int getMaxPayloadBytes(Roster roster) {
    long neededVoteCount =
        Math.max(countDomainCopies(roster), countDomainReplicas(roster) * (meanGroupSize - 1) / 2);
    return TYPICAL_VOTE_BYTES
        * Math.clamp(
            Math.max(configuredVoteQuota, neededVoteCount),
            Math.clamp(
                MIN_ROUND_VOTES / roster.getActiveDomains().size(),
                MIN_SHARE_VOTES,
                MAX_SHARE_VOTES),
            MAX_VOTE_QUOTA);
  }

  /**
   * Returns the largest payload of a valid block. Before {@link ProtocolFeature#LEARNERS}, one
   * could fill every quota, and the log may still have it.
   */
  public int getMaxValidPayloadBytes(Roster roster, int initialProtocolVersion) {
    int byteCount = 0;
    if (!ProtocolFeature.LEARNERS.isEnabled(initialProtocolVersion)) {
      PayloadLimits released = new PayloadLimits(genesis, initialProtocolVersion);
      for (PayloadSection section :
          EnumSet.complementOf(
              EnumSet.of(
                  PayloadSection.BUNDLES,
                  PayloadSection.BUNDLE_VOTES,
                  PayloadSection.ABUSE_REPORTS,
                  PayloadSection.JDK_REPORTS))) {
        byteCount +=
            released.getQuota(section, roster) * (section.getMaxRecordBytes() + FRAMING_BYTES);
      }
    }
    return Math.max(byteCount, getMaxPayloadBytes(roster));
  }

  /** Returns an upper bound of what {@code record}, a message or a number, adds to a payload. */
  public static int getRecordBytes(Object record) {
    return switch (record) {
      // Columns save the framing and the field tags.
      case Vote vote -> vote.getSerializedSize() + 1;
      case MessageLite message -> message.getSerializedSize() + FRAMING_BYTES;
      case Long number -> CodedOutputStream.computeUInt64SizeNoTag(number) + FRAMING_BYTES;
      default -> 1 + FRAMING_BYTES;
    };
  }

  /** Checks the count and size of the records of a block's untrusted payload. */
  public void checkPayload(Payload payload, Roster roster) throws InvalidMessageException {
    for (PayloadSection section : PayloadSection.values()) {
      List<?> records = (List<?>) payload.getField(section.getField());
      int recordCount =
          records.size()
              + (section == PayloadSection.VOTES
                  ? payload.getVoteColumns().getReplicaIdsCount()
                  : 0);
      if (recordCount > getQuota(section, roster)) {
        throw new InvalidMessageException(
            "section %s exceeds its quota of %d records", section, getQuota(section, roster));
      }
      int maxBytes =
          section == PayloadSection.BUNDLE_VOTES && !bindsBundleVotes
              ? MAX_UNBOUND_BUNDLE_VOTE_BYTES
              : section.getMaxRecordBytes();
      for (Object record : records) {
        if (record instanceof MessageLite message && message.getSerializedSize() > maxBytes) {
          throw new InvalidMessageException(
              "a record of section %s exceeds %d bytes", section, maxBytes);
        }
      }
    }
  }

  private long countDomainReplicas(Roster roster) {
    return Math.max(maxPinnedCount, replicaCount / roster.getActiveDomains().size());
  }

  private long countDomainCopies(Roster roster) {
    return shardCount
        * Copies.getCopyCount(genesis.getParameters(), roster, (int) meanGroupSize)
        / roster.getActiveDomains().size();
  }
}
