package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.probe.WitnessSelection;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposes authentic batches, which repeat a request of a client. */
record HostileProposer(AttackContext attack) {
  private static final int BATCH_ENVELOPE_BYTES = 64;
  private static final int REQUEST_FRAMING_BYTES = 4;

  /**
   * Makes each own member and learner propose one request in each round, or in each flood interval.
   */
  void startProposing() {
    startProposing(/* maxBytes= */ 0, attack.floodIntervalMs());
  }

  void startProposing(int maxBytes, long minIntervalMs) {
    attack.repeatEachRound(
        minIntervalMs,
        () ->
            attack
                .listOwnHolders()
                .forEach(self -> proposeBatch(self, maxBytes, _ -> true, /* omitsVotes= */ false)));
  }

  /** Sends a batch to the group's colluders, and to its correct replicas in {@code recipients}. */
  void proposeBatch(Member self, int maxBytes, IntPredicate recipients, boolean omitsVotes) {
    if (createBatch(self, maxBytes) instanceof Batch batch) {
      sendBatch(batch, recipients, omitsVotes);
    }
  }

  void sendBatch(Batch batch, IntPredicate recipients, boolean omitsVotes) {
    ByteString message = ReplicaMessage.newBuilder().addBatches(batch).build().toByteString();
    Group group = attack.getView().getGroup(batch.getShard());
    Stream.concat(group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(Member::getHost)
        .filter(host -> !attack.isCorrectHost(host) || recipients.test(host))
        .forEach(host -> attack.sendMessage(host, Channel.REPLICA, message));
    if (omitsVotes && Endorsements.isRequired(attack.getView(), group.getView())) {
      requestStorageVotes(group.getView(), batch);
    }
    attack.countAction("batches_proposed", 1);
  }

  /** Asks as many endorsers as a correct proposer does, and prefers colluders. */
  private void requestStorageVotes(View view, Batch batch) {
    Roster roster = attack.getView().getRoster();
    ByteString message = EndorsementMessage.newBuilder().addProposals(batch).build().toByteString();
    roster.getActiveDomains().stream()
        .map(domain -> WitnessSelection.selectEndorser(attack.getView(), domain, view.getShard()))
        .filter(host -> Views.findByHost(view.getMembersList(), host) == null)
        .sorted(Comparator.comparing(attack::isCorrectHost))
        .limit(roster.getMaxFaulty() + 2L - Views.getQuorum(view))
        .forEach(host -> attack.sendMessage(host, Channel.ENDORSEMENT, message));
  }

  /** Returns a batch with at least one request, or null if none has been observed yet. */
  @Nullable Batch createBatch(Member self, int maxBytes) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    if (!(attack.observations().findRequest(shard) instanceof SignedRequest request)) {
      return null;
    }
    int requestCount =
        (maxBytes - BATCH_ENVELOPE_BYTES) / (request.getSerializedSize() + REQUEST_FRAMING_BYTES);
    long lifetimeMs = attack.host().cluster().getParameters().getBatchLifetimeMs();
    return Batch.newBuilder()
        .setShard(shard)
        .setProposerReplicaId(self.getReplicaId())
        .setExpiryMs(
            attack.getView().getLogTimeMs()
                + attack.getRandom().nextLong(lifetimeMs, 3 * lifetimeMs / 2))
        .addAllRequests(
            Collections.nCopies(Math.clamp(requestCount, 1, Limits.MAX_BATCH_REQUESTS), request))
        .build();
  }
}
