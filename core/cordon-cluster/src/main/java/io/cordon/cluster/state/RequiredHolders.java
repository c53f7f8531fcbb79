package io.cordon.cluster.state;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The domains that must hold a checkpoint before anything below it is deleted. The count follows
 * from the operators' configuration alone, so no report, fault or exclusion lowers it.
 */
public final class RequiredHolders {
  private RequiredHolders() {}

  /** Returns f + 2, or 0 if the configured capacity is below f + 2 copies of every object. */
  public static int countRequiredHolders(Roster roster, int objectCount) {
    return countRequiredHolders(roster, objectCount, /* shardWeight= */ 1);
  }

  /** A host that cannot hold all objects holds only whole shards of {@code shardWeight}. */
  private static int countRequiredHolders(Roster roster, int objectCount, int shardWeight) {
    long[] capacities = new long[roster.getDomainCount()];
    for (int host = 0; host < roster.getHostCount(); host++) {
      int domain = roster.getDomainOf(host);
      if (!roster.getHost(host).getRemoved()
          && !roster.getDomain(domain).getRemoved()
          && !Placement.isDedicatedStandby(roster, host)) {
        int capacity = roster.getHost(host).getCapacity();
        capacities[domain] +=
            capacity >= objectCount ? capacity : capacity - capacity % shardWeight;
      }
    }
    long copyCount =
        Arrays.stream(capacities).map(capacity -> Math.min(capacity, objectCount)).sum();
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    return copyCount >= (long) requiredCount * objectCount ? requiredCount : 0;
  }

  /**
   * Describes the shards for which the {@code copy_count} of {@code genesis} waives the f + 2
   * copies.
   */
  public static Optional<String> describeWaiver(Genesis genesis) {
    Roster roster = new Roster(genesis.getMembership());
    long waivedCount = countWaivedShards(genesis, roster);
    return waivedCount == 0
        ? Optional.empty()
        : Optional.of(
            "copy_count is %d, so %d shards confirm writes with fewer than the %d complete copies that protect them from deletion by %d compromised domains and one lost disk"
                .formatted(
                    genesis.getParameters().getCopyCount(),
                    waivedCount,
                    Endorsements.getRequiredDomainCount(roster),
                    roster.getMaxFaulty()));
  }

  /**
   * Throws unless the hosts have the capacity for f + 2 copies, or {@code copy_count} waives them.
   */
  public static void validateCapacity(Genesis genesis) throws InvalidMessageException {
    Roster roster = new Roster(genesis.getMembership());
    List<InitialShard> shards = InitialShard.listShards(genesis);
    int maxWeight =
        shards.stream()
            .mapToInt(shard -> CopyWeights.getWeight(shard.objectRanges()))
            .max()
            .orElse(1);
    if (roster.getMaxFaulty() > 0
        && countRequiredHolders(roster, genesis.getObjectsCount(), maxWeight) == 0
        && countWaivedShards(genesis, roster) < shards.size()) {
      int requiredCount = Endorsements.getRequiredDomainCount(roster);
      throw new InvalidMessageException(
          "the hosts lack the capacity for %d copies of each shard, which protect it from deletion by %d compromised domains; raise capacity, or accept that risk with a copy_count and replicas below %d",
          requiredCount, roster.getMaxFaulty(), requiredCount);
    }
  }

  private static long countWaivedShards(Genesis genesis, Roster roster) {
    return InitialShard.listShards(genesis).stream()
        .filter(
            shard ->
                Copies.getCopyCount(genesis.getParameters(), roster, shard.replicaCount())
                    < Endorsements.getRequiredDomainCount(roster))
        .count();
  }
}
