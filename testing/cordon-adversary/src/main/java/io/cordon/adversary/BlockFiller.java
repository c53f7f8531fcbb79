package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.AbuseReport;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.ChangeFragment;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.DrainRequest;
import io.cordon.protocol.proto.HeaderMarker;
import io.cordon.protocol.proto.HostReport;
import io.cordon.protocol.proto.JdkReport;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemoryReport;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Fills each block up to its size limit, with the records that cost a standby most and the domain
 * nothing. The domain's real records come first.
 */
final class BlockFiller extends ForwardingLogApplication {
  private final AttackContext attack;
  private List<Member> ownHolders = List.of();
  private List<Member> correctHolders = List.of();
  private final ArrayDeque<Bundle> unvotedBundles = new ArrayDeque<>();

  BlockFiller(AttackContext attack, LogApplication application) {
    super(application);
    this.attack = attack;
  }

  @Override
  public boolean hasPayload() {
    return attack.enabled().getAsBoolean() || super.hasPayload();
  }

  @Override
  public ByteString takePayload(int maxBytes) {
    ByteString original = super.takePayload(maxBytes);
    if (!attack.enabled().getAsBoolean() || !attack.getView().isInitialized()) {
      return original;
    }
    List<Member> holders =
        IntStream.range(0, attack.getView().getShardCount())
            .mapToObj(attack.getView()::getGroup)
            .flatMap(group -> Views.listHolders(group).stream())
            .toList();
    ownHolders =
        holders.stream().filter(member -> member.getDomain() == attack.host().domain()).toList();
    correctHolders =
        holders.stream().filter(member -> attack.isCorrectHost(member.getHost())).toList();
    if (correctHolders.isEmpty()) {
      return original;
    }
    Payload.Builder payload = Frames.parsePayload(original).toBuilder();
    fillSections(payload, maxBytes);
    ByteString filled = payload.build().toByteString();
    if (filled.size() > maxBytes) {
      return original;
    }
    attack.countAction("block_bytes", filled.size() - original.size());
    return filled;
  }

  /** The sections get equal shares, so those of small records fill their quotas. */
  private void fillSections(Payload.Builder payload, int maxBytes) {
    Map<PayloadSection, Integer> byteCounts = new EnumMap<>(PayloadSection.class);
    EnumSet.allOf(PayloadSection.class).forEach(section -> byteCounts.put(section, 0));
    int remainingBytes = maxBytes - payload.build().getSerializedSize();
    while (!byteCounts.isEmpty()) {
      PayloadSection section =
          Collections.min(byteCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
      if (hasFreeQuota(payload, section)
          && createRecord(section) instanceof Object record
          && PayloadLimits.getRecordBytes(record) < remainingBytes) {
        // A vote outside the columns is one byte larger.
        int byteCount = PayloadLimits.getRecordBytes(record) + (record instanceof Vote ? 1 : 0);
        payload.addRepeatedField(section.getField(), record);
        byteCounts.merge(section, byteCount, Integer::sum);
        remainingBytes -= byteCount;
      } else {
        byteCounts.remove(section);
        remainingBytes = maxBytes - payload.build().getSerializedSize();
      }
    }
  }

  private boolean hasFreeQuota(Payload.Builder payload, PayloadSection section) {
    int packedCount =
        section == PayloadSection.VOTES ? payload.getVoteColumns().getReplicaIdsCount() : 0;
    return packedCount + payload.getRepeatedFieldCount(section.getField())
        < attack
            .host()
            .cluster()
            .getPayloadLimits()
            .getQuota(section, attack.getView().getRoster());
  }

  private Object createRecord(PayloadSection section) {
    Member victim = drawMember(correctHolders);
    long ownId = (ownHolders.isEmpty() ? victim : drawMember(ownHolders)).getReplicaId();
    long height = attack.getView().getHead(ReplicaIds.getShard(ownId)).getHeight();
    return switch (section) {
      case VOTES -> createVote(ownId);
      case BUNDLES -> createBundle();
      case BUNDLE_VOTES -> createBundleVote();
      case CHECKPOINT_REPORTS ->
          CheckpointReport.newBuilder()
              .setReplicaId(ownId)
              .setHeight(Integer.MAX_VALUE)
              .setOrderHash(drawDigest())
              .setStateRoot(drawDigest())
              .setStartStateRoot(drawDigest())
              .build();
      case HEADER_MARKERS ->
          HeaderMarker.newBuilder().setReplicaId(ownId).setHeaderDigest(drawDigest()).build();
      case JOINS ->
          Join.newBuilder()
              .setReplicaId(ownId)
              .setCheckpointStateRoot(drawDigest())
              .setCheckpointOrderHash(drawDigest())
              .build();
      case RESIGNATIONS, COMPLAINTS -> victim.getReplicaId();
      case MISSING_BATCHES ->
          MissingBatch.newBuilder().setReplicaId(ownId).setHeight(height).build();
      case CORROBORATIONS ->
          Corroboration.newBuilder()
              .setAccusedHost(victim.getHost())
              .setEvidenceDigest(drawDigest())
              .build();
      case HOST_REPORTS -> HostReport.newBuilder().setHost(victim.getHost()).setDown(true).build();
      case DRAIN_REQUESTS ->
          DrainRequest.newBuilder().setHost(victim.getHost()).setDraining(true).build();
      case MEMORY_REPORTS ->
          MemoryReport.newBuilder()
              .setHost(attack.host().host())
              .setCopyLimit(Integer.MAX_VALUE)
              .build();
      case ABUSE_REPORTS ->
          AbuseReport.newBuilder()
              .setDomain(victim.getDomain())
              .setAbuse(Abuse.ABUSE_FLOODING)
              .build();
      case JDK_REPORTS ->
          JdkReport.newBuilder().setHost(attack.host().host()).setDigest(drawDigest()).build();
      case CLOCK_REPORTS -> true;
      case CHANGE_FRAGMENTS -> createChangeFragment();
    };
  }

  /** A later record of the block votes for all its batches. */
  private Bundle createBundle() {
    Bundle.Builder bundle = Bundle.newBuilder();
    while (bundle.getBatchesCount() < Limits.MAX_BUNDLE_BATCHES) {
      Vote vote =
          createVote(drawMember(ownHolders.isEmpty() ? correctHolders : ownHolders).getReplicaId());
      bundle
          .addBatchesBuilder()
          .setShard(ReplicaIds.getShard(vote.getReplicaId()))
          .setBatchDigest(vote.getBatchDigest())
          .setExpiryMs(vote.getExpiryMs())
          .setBatchKib(vote.getBatchKib());
    }
    unvotedBundles.add(bundle.build());
    return bundle.build();
  }

  /** The log counts it for each batch whose shard the host holds. */
  private BundleVote createBundleVote() {
    int host = ownHolders.isEmpty() ? attack.host().host() : drawMember(ownHolders).getHost();
    BundleVote.Builder vote = BundleVote.newBuilder().setHost(host);
    if (!(unvotedBundles.poll() instanceof Bundle bundle)) {
      return vote.setBundleDigest(drawDigest())
          .setBatchMask((1 << Limits.MAX_BUNDLE_BATCHES) - 1)
          .build();
    }
    for (int index = 0; index < bundle.getBatchesCount(); index++) {
      if (Views.findReplicaOn(attack.getView().getGroup(bundle.getBatches(index).getShard()), host)
          instanceof Member voter) {
        vote.setBatchMask(vote.getBatchMask() | (1 << index))
            .setSerialSum(vote.getSerialSum() + ReplicaIds.getSerial(voter.getReplicaId()));
      }
    }
    return vote.setBundleDigest(Bundles.hashBundle(bundle)).build();
  }

  /** Each opens a tally, and evicts an earlier one. A learner holds only a proposer's tally. */
  private Vote createVote(long replicaId) {
    long lifetimeMs = attack.host().cluster().getParameters().getBatchLifetimeMs();
    return Vote.newBuilder()
        .setReplicaId(replicaId)
        .setBatchDigest(drawDigest())
        .setBatchKib(1)
        .setByProposer(attack.isLearner(replicaId))
        .setExpiryMs(attack.getView().getLogTimeMs() + lifetimeMs)
        .build();
  }

  /** Returns a complete change with the next sequence number, so its signatures are verified. */
  private ChangeFragment createChangeFragment() {
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder();
    signed
        .getChangeBuilder()
        .setSequence(attack.getView().getGlobalState().getOperatorSequence())
        .addActionsBuilder()
        .setAddDomain("d".repeat(Limits.CHANGE_FRAGMENT_BYTES / 2));
    for (int index = 0;
        index < attack.host().cluster().getGenesis().getOperators().getThreshold();
        index++) {
      signed
          .addSignaturesBuilder()
          .setKeyIndex(index)
          .setSignature(attack.host().signer().signDigest(Purpose.OPERATOR_CHANGE, drawDigest()));
    }
    return ChangeFragment.newBuilder().setData(signed.build().toByteString()).setLast(true).build();
  }

  private Member drawMember(List<Member> holders) {
    return holders.get(attack.getRandom().nextInt(holders.size()));
  }

  private ByteString drawDigest() {
    return attack.drawBytes(Digests.DIGEST_BYTES);
  }
}
