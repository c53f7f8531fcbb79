package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.PrecedingBlocks;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.PrecedingBlock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks one host after another for a path, until one supplies its first block or all have failed.
 */
final class PathFetch {
  /** A host that sends fewer bytes in {@link DownloadPacer#getMaxSilenceMs} is silent. */
  private static final long MIN_PROGRESS_BYTES = 1_024;

  private final ChangePath path;
  private final FeedEnvironment environment;
  private final SourceRanking ranking;
  private final DownloadPacer pacer;
  private final Outcome.Certified receipt;
  private final Set<Integer> askedHosts = new HashSet<>();
  private final Set<Integer> pendingHosts = new HashSet<>();
  private final Set<Integer> lackingHosts = new HashSet<>();
  private final PrecedingBlocks precedingBlocks = new PrecedingBlocks();
  private @Nullable Deque<Integer> unaskedHosts;
  private List<ChangeBlock> blocks = List.of();
  private int lastAskedHost = -1;
  private long hedgeTimeMs;
  private long countedBytes;
  private int slowHost = -1;
  private String lastError = "none";

  PathFetch(
      FeedEnvironment environment,
      SourceRanking ranking,
      DownloadPacer pacer,
      Outcome.Certified receipt,
      ChangePath path) {
    this.environment = environment;
    this.ranking = ranking;
    this.pacer = pacer;
    this.receipt = receipt;
    this.path = path;
  }

  void askNextHostIfDue() {
    if (pendingHosts.contains(lastAskedHost)) {
      if (environment.getMonotonicTimeMs() < hedgeTimeMs) {
        return;
      }
      slowHost = lastAskedHost;
      ranking.recordFailure(path.getObject(), lastAskedHost);
      // A further reply would share the link with the one that is arriving.
      if (environment.getReceivedBytes(lastAskedHost) - countedBytes >= MIN_PROGRESS_BYTES) {
        restartHedgeTimer();
        return;
      }
    }
    if (selectHost() instanceof Integer host) {
      askedHosts.add(host);
      pendingHosts.add(host);
      lastAskedHost = host;
      restartHedgeTimer();
      long startMs = environment.getMonotonicTimeMs();
      environment.fetchBlocks(
          host,
          path,
          reply -> acceptReply(host, reply, startMs),
          error -> recordFailure(host, error));
    }
  }

  private void restartHedgeTimer() {
    hedgeTimeMs = environment.getMonotonicTimeMs() + pacer.getMaxSilenceMs();
    countedBytes = environment.getReceivedBytes(lastAskedHost);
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

  /** Returns the nearest block before the missing one, if it is within the path's bounds. */
  Optional<PrecedingBlock> findPrecedingBlock(long chainTimeMs) {
    return precedingBlocks
        .findBlock(receipt.state().getRoster(), path.getSequence(), chainTimeMs)
        .filter(
            block ->
                block.getSequence() > path.getAfterSequence()
                    && block.getLogTimeMs() > path.getAfterTimeMs());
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

  private void acceptReply(int host, ChangeBlocks reply, long startMs) {
    pendingHosts.remove(host);
    if (reply.getBlocksCount() == 0) {
      lackingHosts.add(host);
      precedingBlocks.addReply(host, reply);
      ranking.recordFailure(path.getObject(), host);
    } else if (blocks.isEmpty()) {
      blocks = ChangeChains.verifyBlocks(path, reply);
      if (ChangeChains.isCompleteReply(path, blocks)) {
        pacer.recordReply(reply, environment.getMonotonicTimeMs() - startMs);
        if (host != slowHost) {
          ranking.recordSuccess(path.getObject(), host);
        }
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
