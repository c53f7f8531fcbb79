package io.cordon.protocol;

import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.Payload;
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

  /**
   * A block has room for this many votes of each copy in a domain, and for a report of a quarter of
   * them.
   */
  private static final int VOTES_PER_COPY = 2;

  private static final int COPIES_PER_REPORT = 4;

  private final Genesis genesis;
  private final boolean hasLearners;
  private final int configuredVoteQuota;
  private final long replicaCount;
  private final long meanGroupSize;

  /** The most objects that pin one domain, which can be far above a domain's even share. */
  private final long maxPinnedCount;

  public PayloadLimits(Genesis genesis, int protocolVersion) {
    this.genesis = genesis;
    hasLearners = ProtocolFeature.LEARNERS.isEnabled(protocolVersion);
    replicaCount = genesis.getObjectsList().stream().mapToLong(ObjectSpec::getReplicaCount).sum();
    meanGroupSize = replicaCount / Math.max(1, genesis.getObjectsCount());
    maxPinnedCount =
        genesis.getObjectsList().stream()
            .flatMap(object -> object.getPinnedDomainsList().stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
            .values()
            .stream()
            .reduce(0L, Math::max);
    configuredVoteQuota =
        genesis.getParameters().getBlockPayloadBytes() / PayloadSection.VOTES.getMaxRecordBytes();
  }

  /**
   * Returns the most records of {@code section} in one block. The votes suffice for a batch of
   * every proposer in every second round, which is the highest rate that probes can demand.
   */
  public int getQuota(PayloadSection section, Roster roster) {
    long domainReplicaCount =
        Math.max(maxPinnedCount, replicaCount / roster.getActiveDomains().size());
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

  /** Returns the size of a payload that fills every quota with the largest records. */
  public int getMaxPayloadBytes(Roster roster) {
    int byteCount = 0;
    for (PayloadSection section : PayloadSection.values()) {
      byteCount += getQuota(section, roster) * (section.getMaxRecordBytes() + FRAMING_BYTES);
    }
    return byteCount;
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
      for (Object record : records) {
        if (!section.isWithinSizeLimit(record)) {
          throw new InvalidMessageException(
              "a record of section %s exceeds %d bytes", section, section.getMaxRecordBytes());
        }
      }
    }
  }

  private long countDomainCopies(Roster roster) {
    return (long) genesis.getObjectsCount()
        * Copies.getCopyCount(genesis.getParameters(), roster, (int) meanGroupSize)
        / roster.getActiveDomains().size();
  }
}
