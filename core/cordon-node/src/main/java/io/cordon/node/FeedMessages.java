package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.Quarantine;

/**
 * Decodes the FEED channel. Its senders are hosts of this domain, whose statements about the log
 * are trusted, so only indexes are checked and not whether the log could have produced the content.
 */
final class FeedMessages {
  /**
   * Bounds the indexes of an update that has no membership, and so the bit sets built from them.
   */
  private static final int MAX_INDEX_COUNT = 1 << 20;

  private FeedMessages() {}

  static FeedMessage parseMessage(ClusterIdentity cluster, ByteString bytes)
      throws InvalidMessageException {
    // Other domains influence the size of an update, so an object limit could make it undecodable.
    FeedMessage message = Messages.parseMessage(FeedMessage.parser(), bytes, Integer.MAX_VALUE);
    for (int shard : message.getHeartbeat().getShardsList()) {
      checkIndex("shard", shard, cluster.getObjectCount());
    }
    for (ClusterUpdate update : message.getPage().getUpdatesList()) {
      checkMembership(update.getMembership());
      checkGlobalState(update.getGlobalState());
      for (GroupUpdate group : update.getGroupsList()) {
        checkIndex("shard", group.getHead().getShard(), cluster.getObjectCount());
        for (Member member : group.getGroup().getView().getMembersList()) {
          checkIndex("domain", member.getDomain(), MAX_INDEX_COUNT);
        }
      }
    }
    return message;
  }

  private static void checkMembership(Membership membership) throws InvalidMessageException {
    for (Host host : membership.getHostsList()) {
      checkIndex("domain", host.getDomain(), membership.getDomainsCount());
    }
    for (Domain domain : membership.getDomainsList()) {
      for (int standby : domain.getStandbysList()) {
        checkIndex("standby", standby, membership.getHostsCount());
      }
    }
  }

  private static void checkGlobalState(GlobalState globalState) throws InvalidMessageException {
    for (Quarantine quarantine : globalState.getQuarantinesList()) {
      checkIndex("domain", quarantine.getDomain(), MAX_INDEX_COUNT);
    }
    for (PurgatoryEntry entry : globalState.getPurgatoryList()) {
      checkIndex("host", entry.getHost(), MAX_INDEX_COUNT);
    }
    for (int host : globalState.getDrainingHostsList()) {
      checkIndex("host", host, MAX_INDEX_COUNT);
    }
  }

  private static void checkIndex(String name, int index, int count) throws InvalidMessageException {
    if (index < 0 || index >= count) {
      throw new InvalidMessageException("%s %d is outside the count %d", name, index, count);
    }
  }
}
