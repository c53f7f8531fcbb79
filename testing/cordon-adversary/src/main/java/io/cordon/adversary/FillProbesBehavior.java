package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ProbeMessage;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Asks every correct witness for the newest headers of a colluder before correct requesters do, so
 * that the witness's probe of that colluder is always full and relays only to the coalition.
 */
record FillProbesBehavior(AttackContext attack) implements Behavior {
  /** At each poll, a witness takes the requesters in the order of their first requests. */
  private static final long INTERVAL_MS = 5;

  private static final int HEADERS_PER_REQUEST = 64;

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> attack.listOwnHolders().forEach(this::askWitnesses));
  }

  private void askWitnesses(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    List<Member> hostile = attack.listHostileMembers(shard);
    if (hostile.isEmpty()
        || attack.listCorrectMembers(shard).size()
            >= Views.getQuorum(attack.getView().getGroup(shard).getView())) {
      return;
    }
    Member colluder = hostile.get((hostile.indexOf(self) + 1) % hostile.size());
    long headHeight = attack.getView().getHead(shard).getHeight();
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    message
        .addRequestsBuilder()
        .setShard(shard)
        .addMissingHeadersBuilder()
        .setReplicaId(colluder.getReplicaId())
        .addAllHeights(
            LongStream.rangeClosed(Math.max(1, headHeight - HEADERS_PER_REQUEST + 1), headHeight)
                .boxed()
                .toList());
    ByteString encoding = message.build().toByteString();
    for (int witness : attack.listCorrectWitnesses(shard)) {
      attack.sendMessage(witness, Channel.PROBE, encoding);
      attack.countAction("probe_requests", 1);
    }
  }
}
