package io.cordon.manager.serviceprocess;

import io.cordon.execution.SpeculativeService.Call;
import io.cordon.execution.SpeculativeService.Preview;
import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.containment.ShortCalls;
import io.cordon.manager.jdkhooks.ServiceThread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * In the service process, runs all calls of a batch without waiting for the parent. In a
 * <em>round</em>, each call sees the earlier calls' writes, and takes unknown keys as absent. The
 * parent then sends their values, and the next round repeats the calls whose reads have changed.
 * See journal/speculative-batches.md.
 */
final class Speculation {
  /** Beyond these bounds, the remaining calls get no trace. */
  private static final int MAX_SLOTS = 4096;

  static final int MAX_BYTES = 4 << 20;

  /** Names the number of rounds that can run at once. */
  static final String CONCURRENCY_PROPERTY = "cordon.service.concurrency";

  /** Each concurrent round needs an instance, whose classes are compiled separately. */
  private static final Semaphore ROUND_PERMITS = new Semaphore(0, /* fair= */ true);

  final long logTimeMs;
  final int objectCount;
  final Map<String, String> settings;

  private final MeteredService service;
  private final SpeculativeState state = new SpeculativeState();
  private final List<Call> calls = new ArrayList<>();
  private final @Nullable SpeculativeContext[] contexts;
  private final @Nullable CallTrace[] traces;
  private final BitSet repeatedCalls = new BitSet();

  /** A call that has reached the step limit is not run again. */
  private final BitSet longCalls = new BitSet();

  private int byteCount;

  /** Reads the output of {@link #writePreview}. */
  Speculation(Connection connection, MeteredService service) throws IOException {
    this.service = service;
    logTimeMs = connection.input.readLong();
    objectCount = connection.input.readInt();
    settings = connection.readSettings();
    for (int count = connection.input.readInt(); count > 0; count--) {
      int object = connection.input.readInt();
      long callerId = connection.input.readLong();
      calls.add(new Call(object, callerId, connection.readStrings(), connection.readBytes()));
    }
    contexts = new SpeculativeContext[calls.size()];
    traces = new CallTrace[calls.size()];
  }

  /** Precedes the first speculation, and the replacement of the system properties. */
  static void enableSpeculation() {
    ROUND_PERMITS.release(Integer.getInteger(CONCURRENCY_PROPERTY, 1));
    SpeculationWatchdog.startChecks();
  }

  static void writePreview(Connection connection, Preview preview) throws IOException {
    connection.output.writeLong(preview.logTimeMs());
    connection.output.writeInt(preview.objectCount());
    connection.writeSettings(preview.settings());
    connection.output.writeInt(preview.calls().size());
    for (Call call : preview.calls()) {
      connection.output.writeInt(call.object());
      connection.output.writeLong(call.callerId());
      connection.writeStrings(call.roles());
      connection.writeBytes(call.payload());
    }
  }

  void readValues(Connection connection) throws IOException {
    state.readRequestedValues(connection);
  }

  /** Returns whether a call may have made the thread's stack resident. */
  boolean hasLongCalls() {
    return !longCalls.isEmpty();
  }

  /** Throws only a failure of this host. */
  void runRound() {
    state.startRound();
    repeatedCalls.clear();
    if (!ShortCalls.supportsSpeculation(service)) {
      return;
    }
    ROUND_PERMITS.acquireUninterruptibly();
    ServiceThread.setTimeMs(logTimeMs);
    try (SpeculationWatchdog watchdog = SpeculationWatchdog.createWatchdog()) {
      for (int index = longCalls.nextClearBit(0);
          index < calls.size() && state.getSlotCount() < MAX_SLOTS && byteCount < MAX_BYTES;
          index = longCalls.nextClearBit(index + 1)) {
        SpeculativeContext context = contexts[index];
        if (context == null || !context.isCurrent()) {
          context = runCall(index, watchdog);
        }
        context.applyWrites();
      }
    } finally {
      ServiceThread.setTimeMs(ServiceThread.DEFAULT_TIME_MS);
      ROUND_PERMITS.release();
    }
  }

  /** Sends the new traces by their indexes, and then the keys whose values are assumed. */
  void writeRound(Connection connection) throws IOException {
    connection.output.writeInt(repeatedCalls.cardinality());
    for (int index = repeatedCalls.nextSetBit(0);
        index >= 0;
        index = repeatedCalls.nextSetBit(index + 1)) {
      connection.output.writeInt(index);
      connection.output.writeBoolean(traces[index] != null);
      if (traces[index] instanceof CallTrace trace) {
        trace.writeTrace(connection);
      }
    }
    state.writeRequestedKeys(connection);
  }

  private SpeculativeContext runCall(int index, SpeculationWatchdog watchdog) {
    Call call = calls.get(index);
    SpeculativeContext context = new SpeculativeContext(this, state, call);
    ShortCalls.Outcome outcome =
        ShortCalls.executeCall(
            service,
            jar -> {
              watchdog.startCall();
              try {
                // The result can be a buffer of the jar, which is then restored.
                return jar.execute(new RemoteContext(context), call.payload().clone()).clone();
              } finally {
                watchdog.finishCall();
              }
            });
    longCalls.set(index, outcome.exceedsLimit());
    repeatedCalls.set(index);
    contexts[index] = context;
    traces[index] = context.finishCall(outcome.result());
    byteCount += context.getByteCount();
    return context;
  }
}
