package io.cordon.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ordering.PackedVotes;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.cluster.upgrade.VersionActivation;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.ChangeFragment;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Collectors;

/**
 * Records that a domain's hosts have submitted and its validator has not yet put in a block. A
 * record that does not fit is dropped; its sender repeats it.
 */
public final class PayloadQueue {
  private static final int EXCLUSION_KEY = -1;
  private static final int MAX_QUEUED_CHANGES = 4;

  /** For the framing of the vote columns, and a version announcement. */
  private static final int RESERVED_BYTES = 64;

  /** {@code delegateKey} is empty for a change of the operators. */
  private record QueuedChange(ByteString delegateKey, ByteString encoding) {}

  private final Map<PayloadSection, SectionQueue<Object>> queues =
      new EnumMap<>(PayloadSection.class);
  private final ArrayDeque<QueuedChange> operatorChanges = new ArrayDeque<>();

  /** The bytes of the first operator change that earlier blocks have carried. */
  private int changeOffset;

  private boolean backlogged;

  /** Queues the records of {@code payload}, which {@code host} of this domain submitted. */
  public void addPayload(int host, Payload payload) {
    addBundleVotes(host, payload.getVotesList());
    for (PayloadSection section : PayloadSection.values()) {
      for (Object record : (List<?>) payload.getField(section.getField())) {
        switch (record) {
          case Vote vote when !vote.getBundleDigest().isEmpty() -> {}
          case Vote vote ->
              addRecord(section, vote.getQueueKey(), vote.toBuilder().clearQueueKey().build());
          // Liars can produce any number of wrong roots, so exclusions have a backlog of their own.
          case Corroboration corroboration when !corroboration.hasWrongRoot() ->
              addRecord(section, EXCLUSION_KEY, record);
          default -> addRecord(section, host, record);
        }
      }
    }
    payload.getOperatorChangesList().forEach(this::addChange);
  }

  /** Each delegate has one position, so that it cannot displace the operators or another one. */
  private void addChange(SignedOperatorChange change) {
    QueuedChange added =
        new QueuedChange(change.getChange().getDelegateKey(), change.toByteString());
    long ownCount =
        operatorChanges.stream()
            .filter(other -> other.delegateKey().equals(added.delegateKey()))
            .count();
    if (added.encoding().size() <= Limits.MAX_OPERATOR_CHANGE_BYTES
        && ownCount < (added.delegateKey().isEmpty() ? MAX_QUEUED_CHANGES : 1)
        && operatorChanges.size() < MAX_QUEUED_CHANGES + 2 * Delegates.MAX_KEYS_PER_SCOPE
        && !operatorChanges.contains(added)) {
      operatorChanges.add(added);
    }
  }

  public boolean isEmpty() {
    return getItemCount() == 0;
  }

  public int getItemCount() {
    int itemCount = operatorChanges.size();
    for (SectionQueue<Object> queue : queues.values()) {
      itemCount += queue.getRecordCount();
    }
    return itemCount;
  }

  /** Removes and encodes the records of one block. A backlog first loses its stale records. */
  public ByteString takePayload(ClusterStateMachine stateMachine) {
    Payload.Builder payload = Payload.newBuilder();
    queueNextFragment();
    queues.forEach(
        (section, queue) -> {
          if (backlogged) {
            queue.removeRecords(
                record ->
                    record instanceof Bundle || record instanceof BundleVote
                        ? queue.countMissedBlocks(record) >= Bundles.LIFETIME_ROUNDS
                        : stateMachine.getStaleItems().isStale(record));
          } else if (section == PayloadSection.VOTES) {
            // Every holder repeats its vote for a stalled batch, though the log has counted most.
            queue.removeRecords(record -> stateMachine.getStaleItems().isCounted((Vote) record));
          }
          queue.startBlock(stateMachine.getQuota(section));
        });
    fillPayload(payload, stateMachine.getMaxPayloadBytes() - RESERVED_BYTES);
    backlogged = !isEmpty();
    ByteString encoding = PackedVotes.packVotes(payload.build()).toByteString();
    return stateMachine.isUpgradePending()
        ? encoding.concat(VersionActivation.ANNOUNCEMENT)
        : encoding;
  }

  public void clearItems() {
    queues.clear();
    operatorChanges.clear();
    changeOffset = 0;
  }

  /** Gives each next record to the section that has the fewest bytes in the payload. */
  private void fillPayload(Payload.Builder payload, int maxBytes) {
    int[] byteCounts = new int[PayloadSection.values().length];
    PriorityQueue<PayloadSection> sections =
        new PriorityQueue<>(
            Comparator.<PayloadSection>comparingInt(section -> byteCounts[section.ordinal()])
                .thenComparing(Comparator.naturalOrder()));
    sections.addAll(queues.keySet());
    int remainingBytes = maxBytes;
    while (sections.poll() instanceof PayloadSection section) {
      if (requireNonNull(queues.get(section)).pollRecord(remainingBytes) instanceof Object record) {
        payload.addRepeatedField(section.getField(), record);
        byteCounts[section.ordinal()] += PayloadLimits.getRecordBytes(record);
        remainingBytes -= PayloadLimits.getRecordBytes(record);
        sections.add(section);
      }
    }
  }

  private void addBundleVotes(int host, List<Vote> votes) {
    votes.stream()
        .filter(vote -> !vote.getBundleDigest().isEmpty())
        .collect(
            Collectors.groupingBy(Vote::getBundleDigest, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (digest, bundled) ->
                addRecord(
                    PayloadSection.BUNDLE_VOTES,
                    bundled.getFirst().getQueueKey(),
                    BundleVote.newBuilder()
                        .setHost(host)
                        .setBundleDigest(digest)
                        .setByProposer(bundled.getFirst().getByProposer())
                        .setSerialSum(
                            bundled.stream()
                                .mapToLong(vote -> ReplicaIds.getSerial(vote.getReplicaId()))
                                .sum())
                        .setBatchMask(
                            bundled.stream()
                                .mapToInt(vote -> 1 << vote.getBundleIndex())
                                .reduce(0, (mask, bit) -> mask | bit))
                        .build()));
  }

  private void queueNextFragment() {
    if (!(operatorChanges.peekFirst() instanceof QueuedChange first)) {
      return;
    }
    ByteString change = first.encoding();
    int endOffset = Math.min(change.size(), changeOffset + Limits.CHANGE_FRAGMENT_BYTES);
    boolean last = endOffset == change.size();
    addRecord(
        PayloadSection.CHANGE_FRAGMENTS,
        /* key= */ 0,
        ChangeFragment.newBuilder()
            .setOffset(changeOffset)
            .setData(change.substring(changeOffset, endOffset))
            .setLast(last)
            .build());
    changeOffset = last ? 0 : endOffset;
    if (last) {
      operatorChanges.removeFirst();
    }
  }

  private void addRecord(PayloadSection section, long key, Object record) {
    if (section.isWithinSizeLimit(record)) {
      queues.computeIfAbsent(section, _ -> new SectionQueue<>()).addRecord(key, record);
    }
  }
}
