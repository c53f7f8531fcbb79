package io.cordon.node;

import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.StateQuery;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.replica.ReplicaHost;

/** Routes the messages of the FEED channel to the cores of one host. */
record FeedRouter(
    Environment environment,
    FeedSubscriber feed,
    Standby standby,
    ReplicaHost replicas,
    StallMonitor stallMonitor,
    ClockMonitor clockMonitor,
    ConfigServer configServer,
    StateProofCopy proofCopy) {
  void onMessage(int host, FeedMessage message) throws InvalidMessageException {
    switch (message.getKindCase()) {
      case PAGE -> {
        stallMonitor.onPage(message.getPage());
        feed.onPage(host, message.getPage(), standby::reportConflict);
      }
      case STATE -> feed.onCertifiedState(message.getState());
      case HEARTBEAT -> standby.onHeartbeat(host, message.getHeartbeat());
      case ORDER_STATUS -> {
        if (ClockMonitor.isReplyToMonitor(message.getOrderStatus())) {
          clockMonitor.onOrderStatus(message.getOrderStatus());
        } else {
          replicas.onOrderStatus(message.getOrderStatus());
        }
      }
      case CONFIG_REQUEST -> configServer.onRequest(host, message.getConfigRequest());
      case CONFIG -> replicas.onConfig(message.getConfig());
      case ORDER_QUERY ->
          sendReply(
              host,
              FeedMessage.newBuilder()
                  .setOrderStatus(standby.answerQuery(message.getOrderQuery())));
      case STATE_REQUEST -> {
        // Every host follows the epoch chain itself.
        StateQuery query =
            StateQuery.newBuilder().setKnownEpoch(Long.MAX_VALUE).setDetailed(true).build();
        if (standby.findCertifiedState(query) instanceof CertifiedState state) {
          sendReply(host, FeedMessage.newBuilder().setState(state));
        }
      }
      case MIN_PROOF_COMMIT_INDEX -> {
        if (proofCopy.answerRequest(message.getMinProofCommitIndex()) instanceof StateProof proof) {
          sendReply(host, FeedMessage.newBuilder().setStateProof(proof));
        }
      }
      case STATE_PROOF -> proofCopy.onProof(message.getStateProof());
      case KIND_NOT_SET -> {}
    }
  }

  private void sendReply(int host, FeedMessage.Builder reply) {
    environment.getNetwork().send(host, Channel.FEED, reply.build().toByteString());
  }
}
