package io.cordon.node;

import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.proto.LinkedRecords;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.SourceLimiter;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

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
  private final SourceLimiter pageLimiter = new SourceLimiter(PAGES_PER_SECOND_PER_DOMAIN);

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
    if (gapEnd > 0 && environment.getLogStorage().isWritable()) {
      sendMessage(chooseSource(), HistoryMessage.newBuilder().setEndSequence(gapEnd));
    }
  }

  /** All current standbys can have skipped the same records. */
  private int chooseSource() {
    EpochChain chain = chainSupplier.get();
    RandomGenerator random = environment.getRandom();
    List<Integer> domains = chain.getRoster().getActiveDomains();
    List<Integer> hosts =
        chain.listStandbysOfAllEpochs(domains.get(random.nextInt(domains.size())));
    return hosts.get(random.nextInt(hosts.size()));
  }

  private boolean tryAcquirePage(int domain) {
    return pageLimiter.tryAcquire(domain, 1, environment.getMonotonicTimeMs());
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    environment.getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }
}
