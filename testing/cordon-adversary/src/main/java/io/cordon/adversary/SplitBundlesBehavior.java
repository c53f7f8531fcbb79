package io.cordon.adversary;

import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Proposes bundles that the log and the voters see differently: reordered, cut short, oversized or
 * never submitted. The session tags of their batches are random.
 */
record SplitBundlesBehavior(AttackContext attack) implements Behavior {
  private static final long INTERVAL_MS = 200;

  @Override
  public void start() {
    attack.repeatEachRound(INTERVAL_MS, this::proposeBundle);
  }

  private void proposeBundle() {
    List<Batch> batches = new ArrayList<>();
    Set<Integer> hosts = new TreeSet<>();
    for (Member self : attack.drawElements(attack.listOwnHolders(), Limits.MAX_BUNDLE_BATCHES)) {
      if (new HostileProposer(attack).createBatch(self, /* maxBytes= */ 0) instanceof Batch batch) {
        batches.add(batch);
        Views.listHolders(attack.getView().getGroup(batch.getShard()))
            .forEach(holder -> hosts.add(holder.getHost()));
      }
    }
    if (batches.isEmpty()) {
      return;
    }
    Bundle.Builder bundle = Bundle.newBuilder();
    int size = drawSize(batches.size());
    for (int index = 0; index < size; index++) {
      Batch batch = batches.get(index % batches.size());
      bundle.addBatches(Bundles.describeBatch(batch, MessageDigests.hashBatch(batch)));
    }
    attack.submitPayload(Payload.newBuilder().addBundles(bundle));
    for (int host : hosts) {
      ReplicaMessage.Builder frame =
          ReplicaMessage.newBuilder().setBundleSize(drawSize(batches.size()));
      for (Batch batch : attack.drawElements(batches, batches.size())) {
        frame.addBatches(batch).addBatchTags(attack.drawBytes(SessionKeys.TAG_BYTES));
      }
      attack.sendMessage(host, Channel.REPLICA, frame.build().toByteString());
    }
    attack.countAction("bundles_split", 1);
  }

  private int drawSize(int batchCount) {
    return switch (attack.getRandom().nextInt(4)) {
      case 0 -> attack.getRandom().nextInt(batchCount);
      case 1 -> Limits.MAX_BUNDLE_BATCHES + 1;
      default -> batchCount;
    };
  }
}
