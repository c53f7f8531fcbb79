package io.cordon.replica.host;

import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Covers the headers of all of a host's replicas with one signature. While other executions run, a
 * header waits briefly for theirs, so that one commit costs one signature and one frame per peer.
 */
public final class HeaderSigner {
  private static final long MIN_WAIT_MS = 2;

  /** Rounds are long where hosts are slow, and there a commit takes as much longer to execute. */
  private static final int WAITS_PER_ROUND = 4;

  private final FeedMonitor feed;
  private final LoadMonitor load;

  private final HostContext host;
  private final ReplicaOutputs outputs;
  private List<ResultHeaders.Unsigned> headers = new ArrayList<>();
  private List<Consumer<SignedHeader>> callbacks = new ArrayList<>();
  private int executionCount;
  private boolean flushDeferred;
  private boolean timerRunning;

  HeaderSigner(HostContext host, ReplicaOutputs outputs, FeedMonitor feed, LoadMonitor load) {
    this.load = load;
    this.feed = feed;
    this.host = host;
    this.outputs = outputs;
  }

  public void recordExecutionStart() {
    executionCount++;
    load.setExecuting(true);
  }

  public void recordExecutionEnd() {
    executionCount--;
    load.setExecuting(executionCount > 0);
    scheduleFlush();
  }

  /** Does nothing before {@link ReplicaOutputs#isHistoryConfirmed}, as if the header were lost. */
  public void signHeader(long replicaId, ResultHeader header, Consumer<SignedHeader> callback) {
    queueHeader(new ResultHeaders.Unsigned(replicaId, header), callback);
  }

  /** As {@link #signHeader}, for a header that this host has computed as an endorser. */
  public void signEndorsement(ResultHeader header, Consumer<SignedHeader> callback) {
    queueHeader(ResultHeaders.Unsigned.createEndorsement(header), callback);
  }

  private void queueHeader(ResultHeaders.Unsigned header, Consumer<SignedHeader> callback) {
    if (!outputs.isHistoryConfirmed()) {
      return;
    }
    headers.add(header);
    callbacks.add(callback);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (headers.isEmpty() || flushDeferred) {
      return;
    }
    if (executionCount == 0) {
      flushDeferred = true;
      host.environment()
          .defer(
              () -> {
                flushDeferred = false;
                flushHeaders();
              });
    } else if (!timerRunning) {
      timerRunning = true;
      host.environment()
          .schedule(
              Math.max(MIN_WAIT_MS, feed.getRoundIntervalMs() / WAITS_PER_ROUND),
              () -> {
                timerRunning = false;
                flushHeaders();
              });
    }
  }

  /** The callers' records of the headers are durable before a signature exists. */
  private void flushHeaders() {
    if (headers.isEmpty()) {
      return;
    }
    List<ResultHeaders.Unsigned> readyHeaders = headers;
    List<Consumer<SignedHeader>> readyCallbacks = callbacks;
    headers = new ArrayList<>();
    callbacks = new ArrayList<>();

    host.environment()
        .getLogStorage()
        .sync(
            () -> {
              List<SignedHeader> signed =
                  ResultHeaders.signHeaders(host.signer(), host.host(), readyHeaders);
              for (int i = 0; i < signed.size(); i++) {
                readyCallbacks.get(i).accept(signed.get(i));
              }
            });
  }
}
