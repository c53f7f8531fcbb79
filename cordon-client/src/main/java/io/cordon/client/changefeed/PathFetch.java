package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks one host after another for a path, until one supplies its first block or all have failed.
 */
final class PathFetch {
  /** A further host is asked after this time without a reply. */
  private static final long HEDGE_DELAY_MS = 250;

  private final ChangePath path;
  private final FeedEnvironment environment;
  private final SourceRanking ranking;
  private final Outcome.Certified receipt;
  private final Set<Integer> askedHosts = new HashSet<>();
  private final Set<Integer> pendingHosts = new HashSet<>();
  private final Set<Integer> lackingHosts = new HashSet<>();
  private @Nullable Deque<Integer> unaskedHosts;
  private List<ChangeBlock> blocks = List.of();
  private int lastAskedHost = -1;
  private long hedgeTimeMs;
  private String lastError = "none";

  PathFetch(
      FeedEnvironment environment,
      SourceRanking ranking,
      Outcome.Certified receipt,
      ChangePath path) {
    this.environment = environment;
    this.ranking = ranking;
    this.receipt = receipt;
    this.path = path;
  }

  void askNextHostIfDue() {
    if (pendingHosts.contains(lastAskedHost)) {
      if (environment.getMonotonicTimeMs() < hedgeTimeMs) {
        return;
      }
      ranking.recordFailure(path.getObject(), lastAskedHost);
    }
    if (selectHost() instanceof Integer host) {
      askedHosts.add(host);
      pendingHosts.add(host);
      lastAskedHost = host;
      hedgeTimeMs = environment.getMonotonicTimeMs() + HEDGE_DELAY_MS;
      environment.fetchBlocks(
          host, path, reply -> acceptReply(host, reply), error -> recordFailure(host, error));
    }
  }

  /** Returns the verified start of the path, which is empty until a host has supplied it. */
  List<ChangeBlock> getBlocks() {
    return blocks;
  }

  boolean hasFailed() {
    return blocks.isEmpty()
        && pendingHosts.isEmpty()
        && unaskedHosts != null
        && unaskedHosts.isEmpty();
  }

  boolean isLackingOnAllHosts() {
    return lackingHosts.size() == askedHosts.size();
  }

  /** Returns whether a correct host has said that it lacks the block. */
  boolean isLackingOnCorrectHost() {
    Roster roster = receipt.state().getRoster();
    return lackingHosts.stream().map(roster::getDomainOf).distinct().count()
        > roster.getMaxFaulty();
  }

  String describeFailure() {
    String lacking =
        "%d of %d hosts say that they lack block %d"
            .formatted(lackingHosts.size(), askedHosts.size(), path.getSequence());
    return isLackingOnAllHosts()
        ? lacking
        : lacking + ", and the others failed; last error: " + lastError;
  }

  private @Nullable Integer selectHost() {
    if (askedHosts.isEmpty() && ranking.findLastSource(path.getObject()) instanceof Integer host) {
      return host;
    }
    if (unaskedHosts == null) {
      unaskedHosts = new ArrayDeque<>(ranking.rankHosts(receipt));
      unaskedHosts.removeAll(askedHosts);
    }
    return unaskedHosts.pollFirst();
  }

  private void acceptReply(int host, ChangeBlocks reply) {
    pendingHosts.remove(host);
    if (reply.getBlocksCount() == 0) {
      lackingHosts.add(host);
      ranking.recordFailure(path.getObject(), host);
    } else if (blocks.isEmpty()) {
      blocks = ChangeChains.verifyBlocks(path, reply);
      if (ChangeChains.isCompleteReply(path, blocks)) {
        ranking.recordSuccess(path.getObject(), host);
      } else {
        recordFailure(
            host,
            receipt.state().getRoster().getHost(host).getName() + ": a block has a wrong digest");
      }
    }
  }

  private void recordFailure(int host, String error) {
    pendingHosts.remove(host);
    lastError = error;
    ranking.recordFailure(path.getObject(), host);
  }
}
