package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.Commit;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.Scheduler;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks every commit and every signed block of a simulated cluster, and keeps statistics. */
final class LogOracle {
  private record Slot(long epoch, long round, int domain) {}

  /** Domains that the test makes misbehave; their blocks are not checked. */
  final Set<Integer> hostileDomains = new TreeSet<>();

  /** The time from the creation of each payload to its commit in its own domain. */
  final List<Long> latenciesMs = new ArrayList<>();

  final long[] takenPayloadCounts = new long[Limits.MAX_DOMAINS];
  final long[] committedPayloadCounts = new long[Limits.MAX_DOMAINS];

  /** The time at which each domain's latest committed block was created. */
  final long[] committedBlockTimesMs = new long[Limits.MAX_DOMAINS];

  final Set<Integer> committedEquivocators = new TreeSet<>();

  /** Slots in which a correct domain signed two blocks, under different boot ids. */
  int equivocationCount;

  long logTimeMs;

  private final Scheduler scheduler;
  private final List<ByteString> historyDigests = new ArrayList<>();
  private final Set<Slot> committedSlots = new HashSet<>();
  private final Map<Slot, Map<Long, BlockHeader>> signedHeaders = new HashMap<>();
  private final long[] measuredCommitIndexes = new long[Limits.MAX_DOMAINS];
  private ByteString lastMessage = ByteString.EMPTY;

  LogOracle(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getCommitCount() {
    return historyDigests.size();
  }

  void recordPayload(int domain) {
    takenPayloadCounts[domain]++;
  }

  void recordCommit(int hostDomain, long epoch, Commit commit, ByteString historyDigest) {
    if (commit.index() > historyDigests.size()) {
      historyDigests.add(historyDigest);
      recordFirstCommit(epoch, commit);
    }
    checkHistory(commit.index(), historyDigest);
    if (commit.index() > measuredCommitIndexes[hostDomain]
        && !hostileDomains.contains(hostDomain)) {
      measuredCommitIndexes[hostDomain] = commit.index();
      for (Commit.Block block : commit.blocks()) {
        if (block.domain() == hostDomain && !block.payload().isEmpty()) {
          latenciesMs.add(scheduler.getTimeMs() - block.payload().asReadOnlyByteBuffer().getLong());
        }
      }
    }
  }

  private void recordFirstCommit(long epoch, Commit commit) {
    assertThat(commit.logTimeMs()).isGreaterThanOrEqualTo(logTimeMs);
    logTimeMs = commit.logTimeMs();
    for (Commit.Block block : commit.blocks()) {
      if (block.equivocation()) {
        assertThat(block.payload().size()).isZero();
        committedEquivocators.add(block.domain());
      } else {
        assertThat(committedSlots.add(new Slot(epoch, block.round(), block.domain()))).isTrue();
        committedPayloadCounts[block.domain()] += block.payload().isEmpty() ? 0 : 1;
        committedBlockTimesMs[block.domain()] = block.timestampMs() - Scheduler.START_WALL_TIME_MS;
      }
    }
  }

  void checkHistory(long commitIndex, ByteString historyDigest) {
    if (!historyDigest.equals(historyDigests.get((int) commitIndex - 1))) {
      throw new AssertionError("hosts disagree on the commits up to " + commitIndex);
    }
  }

  /** Fails if a correct domain sends two blocks for one epoch, round and boot id. */
  void inspectMessage(Channel channel, ByteString bytes) {
    // A broadcast passes the same instance once for each receiver.
    if (channel != Channel.CONSENSUS || bytes == lastMessage) {
      return;
    }
    lastMessage = bytes;
    for (ByteString encoding :
        Messages.parseTrusted(ConsensusMessage.parser(), bytes).getBlocks().getBlocksList()) {
      BlockHeader header = Block.decodeTrusted(encoding).getSignedHeader().getHeader();
      if (!hostileDomains.contains(header.getDomain())) {
        Map<Long, BlockHeader> headersByBootId =
            signedHeaders.computeIfAbsent(
                new Slot(header.getEpoch(), header.getRound(), header.getDomain()),
                _ -> new HashMap<>());
        BlockHeader earlier = headersByBootId.putIfAbsent(header.getBootId(), header);
        assertThat(earlier == null || earlier.equals(header))
            .as("no provable conflicting blocks")
            .isTrue();
        equivocationCount += earlier == null && headersByBootId.size() > 1 ? 1 : 0;
      }
    }
  }

  long getLatencyPercentileMs(int percent) {
    List<Long> sorted = latenciesMs.stream().sorted().toList();
    return sorted.get((sorted.size() - 1) * percent / 100);
  }
}
