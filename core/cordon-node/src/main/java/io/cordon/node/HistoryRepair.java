package io.cordon.node;

import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.proto.LinkedRecords;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Fetches the records that a {@link HistoryStore} lacks from current and former standbys, and
 * serves theirs.
 */
final class HistoryRepair {
  private static final long FETCH_INTERVAL_MS = 500;
  private static final int PAGES_PER_SECOND_PER_DOMAIN = 2;

  private final Environment environment;
  private final Supplier<EpochChain> chainSupplier;
  private final HistoryStore store;
  private final Quota pageLimiter = new Quota(PAGES_PER_SECOND_PER_DOMAIN);
  private final BitSet askedHosts = new BitSet();
  private CopySources sources = new CopySources();
  private long requestedGapEnd;

  HistoryRepair(Environment environment, Supplier<EpochChain> chainSupplier, HistoryStore store) {
    this.environment = environment;
    this.chainSupplier = chainSupplier;
    this.store = store;
  }

  void start() {
    environment.scheduleRepeating(FETCH_INTERVAL_MS, this::fetchPage);
  }

  void onMessage(int host, HistoryMessage message) throws InvalidMessageException {
    if (message.hasRecords()) {
      if (message.getRecords().getRecordsCount() == 0 && askedHosts.get(host)) {
        sources.recordMissingCopy(host);
      }
      store.fillGap(message.getRecords().getRecordsList());
    } else if (tryAcquirePage(chainSupplier.get().getRoster().getDomainOf(host))) {
      LinkedRecords.Builder records =
          LinkedRecords.newBuilder()
              .addAllRecords(store.readPage(message.getEndSequence() - 1, -1));
      sendMessage(host, HistoryMessage.newBuilder().setRecords(records));
    }
  }

  private void fetchPage() {
    long gapEnd = store.findGapEnd();
    if (gapEnd != requestedGapEnd) {
      requestedGapEnd = gapEnd;
      askedHosts.clear();
      sources = new CopySources();
    }
    if (gapEnd > 0 && environment.getLogStorage().isWritable()) {
      int host = CopySources.chooseSource(chainSupplier.get(), environment.getRandom());
      askedHosts.set(host);
      sendMessage(host, HistoryMessage.newBuilder().setEndSequence(gapEnd));
    }
  }

  /** Returns 0 if no host has the next missing record. */
  long countRecoverableRecords() {
    return sources.isLost(chainSupplier.get()) ? 0 : store.countMissingRecords();
  }

  private boolean tryAcquirePage(int domain) {
    return pageLimiter.tryAcquire(domain, 1, environment.getMonotonicTimeMs());
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    environment.getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }
}
