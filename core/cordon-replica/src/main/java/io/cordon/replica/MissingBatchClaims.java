package io.cordon.replica;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.View;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.OrderLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A host's statements that it lacks an ordered batch. The log can abandon the height on them, so
 * each also promises that no copy on the host signs that height or a later one before its expiry.
 */
final class MissingBatchClaims {
  private final ReplicaContext context;
  private final IntFunction<List<Replica>> copiesByShard;

  MissingBatchClaims(ReplicaContext context, IntFunction<List<Replica>> copiesByShard) {
    this.context = context;
    this.copiesByShard = copiesByShard;
  }

  void submitClaim(Replica copy, long height) {
    OrderEntry entry = copy.order.getPosition(height).entry;
    if (copiesByShard.apply(entry.getShard()).stream()
        .anyMatch(other -> other.batches.findBatch(entry.getBatchDigest()) != null)) {
      return;
    }
    MissingBatch.Builder claim =
        MissingBatch.newBuilder().setReplicaId(copy.role.getReplicaId()).setHeight(height);
    if (hasExcludedQuorum(copy, entry)) {
      claim.setExpiryMs(
          context.clusterState.getActiveTimeMs()
              + context.cluster.getParameters().getSuspicionTimeoutMs());
      List<MissingBatch> claims = new ArrayList<>(copy.store.getRecord().getMissingBatchesList());
      claims.removeIf(
          other ->
              isExpired(other)
                  || (other.getHeight() == height && other.getExpiryMs() <= claim.getExpiryMs()));
      claims.add(claim.build());
      copy.store.setMissingBatches(
          claims, () -> context.outbox.getPayload().addMissingBatches(claim));
    }
  }

  boolean allowsSigning(Replica copy, long height) {
    for (Replica other : copiesByShard.apply(copy.role.getShard())) {
      for (MissingBatch claim : other.store.getRecord().getMissingBatchesList()) {
        if (!isExpired(claim)
            && claim.getHeight() <= height
            && !isAbandoned(copy.order, claim.getHeight(), height)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isExpired(MissingBatch claim) {
    return context.clusterState.getActiveTimeMs() >= claim.getExpiryMs();
  }

  /** The log ignores any other claim, which would only keep a lagging member from signing. */
  private boolean hasExcludedQuorum(Replica copy, OrderEntry entry) {
    Roster roster = context.clusterState.getRoster();
    View view = copy.role.findViewAt(entry);
    Stream<Domain> possibleVoters =
        view.getNumber() == entry.getView()
            ? view.getMembersList().stream().map(member -> roster.getDomain(member.getDomain()))
            : roster.getMembership().getDomainsList().stream();
    return possibleVoters.filter(Domain::hasExclusion).count()
        >= Views.getQuorum(copy.role.getGroup().getView());
  }

  private static boolean isAbandoned(OrderLog order, long height, long lastHeight) {
    return LongStream.rangeClosed(height + 1, lastHeight)
        .mapToObj(order::findPosition)
        .anyMatch(position -> position != null && position.entry.getAbandonedHeight() == height);
  }
}
