package io.cordon.cluster;

import io.cordon.protocol.Batches;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import java.util.List;

/** Adds endorsers' storage votes to the next commit of a {@link LogDriver}. */
final class StorageVotes {
  private StorageVotes() {}

  /** Adds the storage votes of the first {@code domainCount} domains without a member. */
  static void addVotes(LogDriver driver, Batch batch, int domainCount) {
    listOtherDomains(driver, batch.getShard()).stream()
        .limit(domainCount)
        .forEach(domain -> addVote(driver, batch, domain));
  }

  static void addVote(LogDriver driver, Batch batch, int domain) {
    driver
        .getPayload(domain)
        .addVotes(
            Batches.createVote(batch, MessageDigests.hashBatch(batch))
                .setReplicaId(batch.getShard()));
  }

  static List<Integer> listOtherDomains(LogDriver driver, int shard) {
    return driver.clusterState.getRoster().getActiveDomains().stream()
        .filter(domain -> !driver.getMemberDomains(shard).contains(domain))
        .toList();
  }

  /** Makes each host, except {@link LogDriver#holdingEndorserHosts}, deny storing a lost batch. */
  static void answerLostBatchQuery(LogDriver driver, int shard) {
    if (!Endorsements.hasOpenQuery(driver.clusterState, shard)) {
      return;
    }
    for (int host = 0; host < driver.clusterState.getRoster().getHostCount(); host++) {
      if (!driver.holdingEndorserHosts.contains(host)) {
        driver
            .getPayload(driver.clusterState.getRoster().getDomainOf(host))
            .addMissingBatches(
                Endorsements.createQueryAnswer(driver.clusterState.getGroup(shard), host));
      }
    }
  }
}
