package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Rebuilds past execution configurations from a standby's management history, for the hosts of its
 * domain. It takes requests in order of log time, so that one pass over the history answers many.
 */
final class ConfigServer {
  private static final int MAX_REQUESTS = 4096;

  /** Each step reads one page of the history, and the event loop runs the log between steps. */
  private static final long STEP_INTERVAL_MS = 10;

  private record Request(long logTimeMs, ByteString digest, int host) {}

  private final ClusterIdentity cluster;
  private final Environment environment;
  private final LongFunction<List<ManagementRecord>> historyReader;
  private final TreeSet<Request> requests =
      new TreeSet<>(
          Comparator.comparingLong(Request::logTimeMs)
              .thenComparing(Request::digest, ByteString.unsignedLexicographicalComparator())
              .thenComparingInt(Request::host));
  private ConfigReplay replay;
  private long nextSequence;

  /** The log time of the last change that {@link #replay} has applied. */
  private long changeTimeMs = Long.MIN_VALUE;

  /** {@code historyReader} returns a page of records from a sequence, which ends at any gap. */
  ConfigServer(
      ClusterIdentity cluster,
      Environment environment,
      LongFunction<List<ManagementRecord>> historyReader) {
    this.cluster = cluster;
    this.environment = environment;
    this.historyReader = historyReader;
    replay = new ConfigReplay(cluster);
  }

  /** Sends {@code host} the configuration of {@code entry}, unless the history lacks a record. */
  void onRequest(int host, OrderEntry entry) {
    boolean idle = requests.isEmpty();
    if (requests.size() < MAX_REQUESTS) {
      requests.add(new Request(entry.getLogTimeMs(), entry.getConfigDigest(), host));
    }
    if (idle) {
      startNextRequest();
    }
  }

  private void startNextRequest() {
    Request request =
        requests.stream()
            .filter(waiting -> waiting.logTimeMs() > changeTimeMs)
            .findFirst()
            .orElse(requests.first());
    if (request.logTimeMs() <= changeTimeMs) {
      replay = new ConfigReplay(cluster);
      nextSequence = 0;
      changeTimeMs = Long.MIN_VALUE;
    }
    scheduleStep(request);
  }

  private void scheduleStep(Request request) {
    environment.schedule(
        STEP_INTERVAL_MS,
        () -> {
          if (!replayPage(request)) {
            scheduleStep(request);
          } else if (requests.remove(request) && !requests.isEmpty()) {
            startNextRequest();
          }
        });
  }

  /** Returns whether {@code request} is answered or cannot be. */
  private boolean replayPage(Request request) {
    List<ManagementRecord> page = historyReader.apply(nextSequence);
    for (ManagementRecord record : page) {
      if (record.getLogTimeMs() > request.logTimeMs()) {
        tryAnswerRequest(request);
        return true;
      }
      // An entry can precede or follow a change that has the same log time.
      if (record.getLogTimeMs() == request.logTimeMs()
          && (record.hasOperatorChange() || record.hasContainmentUpgrade())
          && tryAnswerRequest(request)) {
        return true;
      }
      nextSequence++;
      if (replay.applyRecord(record)) {
        changeTimeMs = record.getLogTimeMs();
      }
    }
    if (page.isEmpty()) {
      tryAnswerRequest(request);
    }
    return page.isEmpty();
  }

  private boolean tryAnswerRequest(Request request) {
    ExecutionConfig config = replay.buildConfig();
    boolean matches = MessageDigests.hashConfig(config).equals(request.digest());
    if (matches) {
      FeedMessage reply = FeedMessage.newBuilder().setConfig(config).build();
      environment.getNetwork().send(request.host(), Channel.FEED, reply.toByteString());
    }
    return matches;
  }
}
