package io.cordon.node.records;

import io.cordon.evidence.BlockRecords;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.UndecidedException;
import io.cordon.execution.ServiceResolver;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.node.proto.RecordReply;
import io.cordon.node.proto.RecordRequest;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Fetches block records for this host's replicas, and serves those of its {@link RecordArchive}.
 */
public final class RecordExchange {
  private static final int MAX_OPEN_REQUESTS = 256;

  private record OpenRequest(int host, RecordQuery query, Consumer<BlockRecord> callback) {}

  private final HostContext context;
  private final Supplier<EpochChain> chain;
  private final RecordArchive archive;
  private final EvidenceVerifier verifier;
  private final LinkedHashMap<Long, OpenRequest> openRequests = new LinkedHashMap<>();

  /** A token is one request or one served record. */
  private final Quota limiter =
      new Quota(RecordArchive.MAX_REPLY_RECORDS, 2 * RecordArchive.MAX_REPLY_RECORDS);

  public RecordExchange(
      HostContext context,
      Supplier<EpochChain> chain,
      RecordArchive archive,
      ServiceResolver services) {
    this.context = context;
    this.chain = chain;
    this.archive = archive;
    verifier = new EvidenceVerifier(context.cluster(), services);
  }

  /**
   * Passes each authentic record that matches {@code query} to {@code callback}. It asks a standby
   * of this domain and, with {@code askOtherDomain}, one of a random domain.
   */
  public void fetchRecords(
      RecordQuery query, boolean askOtherDomain, Consumer<BlockRecord> callback) {
    Roster roster = chain.get().getRoster();
    RandomGenerator random = context.environment().getRandom();
    List<Integer> standbys = roster.getStandbys(context.domain());
    if (!standbys.isEmpty()) {
      sendRequest(new OpenRequest(standbys.get(random.nextInt(standbys.size())), query, callback));
    }
    if (askOtherDomain) {
      sendRequest(new OpenRequest(roster.chooseStandby(random), query, callback));
    }
  }

  public void onRequest(int host, RecordRequest request) {
    Roster roster = chain.get().getRoster();
    long nowMs = context.environment().getMonotonicTimeMs();
    if (!context.cluster().isPossibleShard(request.getQuery().getShard())
        || !(isInOwnDomain(host) || limiter.tryAcquire(roster, host, 1, nowMs))) {
      return;
    }
    List<BlockRecord> records = archive.findRecords(request.getQuery(), roster);
    limiter.chargeTokens(roster, host, records.size(), nowMs);
    sendMessage(
        host,
        HistoryMessage.newBuilder()
            .setRecordReply(
                RecordReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .addAllRecords(records)));
  }

  /** A standby of this domain has verified its blocks, so only other replies cost verifications. */
  public void onReply(int host, RecordReply reply) {
    if (!(openRequests.remove(reply.getRequestId()) instanceof OpenRequest request)
        || request.host() != host
        || reply.getRecordsCount() > RecordArchive.MAX_REPLY_RECORDS) {
      return;
    }
    List<BlockRecord> records =
        reply.getRecordsList().stream()
            .filter(record -> BlockRecords.matchesQuery(record, request.query()))
            .toList();
    if (isInOwnDomain(host)) {
      records.forEach(request.callback());
    } else {
      EpochChain epochs = chain.get();
      context
          .environment()
          .compute(
              () -> records.stream().takeWhile(record -> isAuthentic(record, epochs)).toList(),
              authentic -> authentic.forEach(request.callback()));
    }
  }

  private boolean isAuthentic(BlockRecord record, EpochChain epochs) {
    try {
      verifier.verifyRecord(record, epochs);
      return true;
    } catch (InvalidMessageException | UndecidedException e) {
      return false;
    }
  }

  private boolean isInOwnDomain(int host) {
    return chain.get().getRoster().getDomainOf(host) == context.domain();
  }

  private void sendRequest(OpenRequest request) {
    long requestId = context.environment().getRandom().nextLong();
    openRequests.put(requestId, request);
    if (openRequests.size() > MAX_OPEN_REQUESTS) {
      openRequests.pollFirstEntry();
    }
    sendMessage(
        request.host(),
        HistoryMessage.newBuilder()
            .setRecordRequest(
                RecordRequest.newBuilder().setRequestId(requestId).setQuery(request.query())));
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    context.environment().getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }
}
