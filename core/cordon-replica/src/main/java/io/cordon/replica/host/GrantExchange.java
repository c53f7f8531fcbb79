package io.cordon.replica.host;

import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.SessionGrant;
import java.util.List;

/**
 * Shares the grants of {@link SessionAuthenticator} among the hosts of one domain, which trust each
 * other. A client key then costs each session one verification in a domain, not one on each host. A
 * lost message costs only verifications.
 */
public final class GrantExchange {
  private static final long SEND_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private boolean grantsRequested;

  public GrantExchange(ReplicaContext context) {
    this.context = context;
  }

  public void start() {
    context.environment.scheduleRepeating(SEND_INTERVAL_MS, this::sendNewGrants);
  }

  /** Ignores the messages of other domains. */
  public void handleMessage(int host, ReplicaMessage message) {
    Roster roster = context.getNewestRoster();
    if (!roster.isActiveHost(host)
        || !roster.isKnownHost(context.localHost)
        || roster.getDomainOf(host) != roster.getDomainOf(context.localHost)) {
      return;
    }
    message.getGrantsList().stream()
        .filter(grant -> grant.getId().size() == Digests.DIGEST_BYTES)
        .forEach(context.sessions::addGrant);
    if (message.getRequestsGrants()) {
      context.outbox.sendGrants(List.of(host), context.sessions.listGrants());
    }
  }

  /** With its first grants, a process asks one peer for those that it has missed. */
  private void sendNewGrants() {
    List<SessionGrant> grants = context.sessions.takeNewGrants();
    Roster roster = context.getNewestRoster();
    if (grants.isEmpty() || !roster.isActiveHost(context.localHost)) {
      return;
    }
    List<Integer> peers =
        roster.getActiveHosts(roster.getDomainOf(context.localHost)).stream()
            .filter(
                host ->
                    host != context.localHost
                        && !context.clusterState.getPlacedShards(host).isEmpty())
            .toList();
    context.outbox.sendGrants(peers, grants);
    if (!grantsRequested && !peers.isEmpty()) {
      grantsRequested = true;
      context.outbox.requestGrants(peers.get(context.localHost % peers.size()));
    }
  }
}
