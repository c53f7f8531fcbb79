package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.Copies;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.Quota;
import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.ComputeQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.AdmissionQueue;
import io.cordon.replica.ordering.ClientCall;
import io.cordon.replica.ordering.ClientCall.Rejection;
import io.cordon.replica.ordering.ConnectionBacklog;
import io.cordon.replica.ordering.Proposer;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits client requests. Every refusal that needs no signature check comes before it. Only the
 * first copy of an authentic, unexpired request is charged to its client. Other copies are charged
 * to their connection and deferred by the proposer, so neither a forger nor a proposer that replays
 * can block a client.
 */
final class RequestIntake {
  static final int DEFAULT_REQUESTS_PER_SECOND = 5_000;

  /** One connection may send one signed request this many times. */
  static final int MAX_COPIES = 16;

  /** Clients ask learners to confirm a rate limit, which must not multiply that limit. */
  private static final int LEARNER_RATE_COST = 8;

  private static final int MAX_REQUEST_BYTES = Limits.MAX_REQUEST_PAYLOAD_BYTES + 256;
  private static final int MAX_TRACKED_ITEMS = 1 << 14;

  /** After a client exceeds its rate, its requests are refused unverified for this long. */
  private static final long BACKOFF_MS = 50;

  private static final Rejection RATE_LIMITED =
      new Rejection(RefusalReason.REFUSAL_REASON_RATE_LIMITED, "the client exceeds its rate_limit");

  private record Copy(long connectionId, ByteString signature) {}

  private record CopyCount(int count, long countedAtMs) {}

  private static final class ClientRate {
    final int requestsPerSecond;
    final TokenBucket bucket;
    long refusedUntilMs = Long.MIN_VALUE;

    ClientRate(int requestsPerSecond, long nowMs) {
      this.requestsPerSecond = requestsPerSecond;
      this.bucket = new TokenBucket(requestsPerSecond, requestsPerSecond, nowMs);
    }
  }

  private final ReplicaContext context;
  private final ReplicaSet replicas;
  private final StoredResultLimit storedResults;
  private final LruCache<Integer, ClientRate> rates = new LruCache<>(MAX_TRACKED_ITEMS);
  private final LruCache<Copy, CopyCount> copyCounts = new LruCache<>(MAX_TRACKED_ITEMS);
  private final LruCache<ByteString, Long> chargedSignatures = new LruCache<>(MAX_TRACKED_ITEMS);
  private final LruCache<Long, Long> forgeryTimesMs = new LruCache<>(MAX_TRACKED_ITEMS);
  private final LruCache<Long, ConnectionBacklog> backlogsByConnection =
      new LruCache<>(MAX_TRACKED_ITEMS);
  private final Quota replayLimiter = new Quota(DEFAULT_REQUESTS_PER_SECOND);

  RequestIntake(ReplicaContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
    storedResults = replicas.getStoredResultLimit();
  }

  void acceptCall(ClientCall call) {
    Rejection rejection = checkFormat(call.request);
    if (rejection == null) {
      rejection = checkBacklog(call);
    }
    if (rejection == null) {
      rejection = checkAvailability(call);
    }
    if (rejection != null) {
      refuseCall(call, rejection);
    } else if (replicas.findHolder(call.getShard()) instanceof Replica replica) {
      AdmissionQueue admission = replica.proposer.admission;
      admission.addCall(
          getSource(call),
          call,
          () ->
              context.requestQueue.addJob(
                  call.connection.getId(), new AuthenticationJob(call, admission)));
    }
  }

  /** The client of a call is not verified yet, so a connection with a forgery is one source. */
  private long getSource(ClientCall call) {
    long connectionId = call.connection.getId();
    int client = forgeryTimesMs.get(connectionId) == null ? call.getClient() : -1;
    return (connectionId << Integer.SIZE) + client;
  }

  private @Nullable Rejection checkFormat(SignedRequest signedRequest) {
    Request request = signedRequest.getRequest();
    if (!context.cluster.isKnownObject(request.getObject())) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_INVALID, "object " + request.getObject() + " is unknown");
    }
    if (signedRequest.getSerializedSize() > MAX_REQUEST_BYTES) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_INVALID,
          "request has "
              + signedRequest.getSerializedSize()
              + " bytes, limit "
              + MAX_REQUEST_BYTES);
    }
    return null;
  }

  private @Nullable Rejection checkBacklog(ClientCall call) {
    if (call.sendTimeMs == 0) {
      return null;
    }
    ConnectionBacklog backlog = backlogsByConnection.get(call.connection.getId());
    if (backlog == null) {
      backlog = new ConnectionBacklog();
      backlogsByConnection.put(call.connection.getId(), backlog);
    }
    return backlog.tryAdmitCall(
            call.sendTimeMs, call.admission, context.getNowMs(), context.load.isBusy())
        ? null
        : new Rejection(
            RefusalReason.REFUSAL_REASON_OVERLOADED,
            "requests arrive faster than the host reads them",
            Math.clamp(backlog.getDelayMs(), 1, Integer.MAX_VALUE));
  }

  private @Nullable Rejection checkAvailability(ClientCall call) {
    if (!context.clusterState.isInitialized() || context.feed.isStale()) {
      return new Rejection(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "no recent commit");
    }
    if (context.clusterState.getGlobalState().getTimeUnconfirmed()) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_UNAVAILABLE, Limits.UNCONFIRMED_TIME_REASON);
    }
    if (context.freezes.isFrozen(call.getShard())) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_UNAVAILABLE, FrozenShards.describeFreeze(call.getShard()));
    }
    if (!Views.hasQuorum(context.clusterState.getGroup(call.getShard()).getView())) {
      return Proposer.NO_QUORUM;
    }
    if (context.clusterState.getGroup(call.getShard()).getLacksHolders()) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_UNAVAILABLE,
          Copies.describeMissingHolders(call.getShard(), context.clusterState.getRoster()));
    }
    if (rates.get(call.getClient()) instanceof ClientRate rate
        && context.getNowMs() < rate.refusedUntilMs) {
      return RATE_LIMITED;
    }
    Replica replica = replicas.findHolder(call.getShard());
    String diskShortage = replicas.getDiskPressure().findShortage();
    if (replica != null && !diskShortage.isEmpty() && !admitsDespiteShortage(replica)) {
      return new Rejection(RefusalReason.REFUSAL_REASON_UNAVAILABLE, diskShortage);
    }
    if (replica != null && replicas.lacksVersionMemory(replica)) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_OVERLOADED,
          "the shard's uncertified state versions exceed the host's memory");
    }
    return replica == null ? Proposer.NOT_MEMBER : replica.proposer.findRejection();
  }

  private boolean admitsDespiteShortage(Replica replica) {
    return replica.execution.findState() instanceof ObjectState state
        && replicas
            .getDiskPressure()
            .admitsRequest(
                replica.role.getShard(),
                replica.store.versions,
                state,
                context.clusterState.getLogTimeMs(),
                /* isIdle= */ replica.proposer.getUnansweredCount() == 0);
  }

  private @Nullable Rejection chargeClient(ClientCall call, Client client) {
    ByteString signature = call.request.getSignature();
    Copy copy = new Copy(call.connection.getId(), signature);
    evictExpiredRequests();
    int copyCount = copyCounts.get(copy) instanceof CopyCount earlier ? earlier.count() : 0;
    if (copyCount >= MAX_COPIES) {
      return new Rejection(
          RefusalReason.REFUSAL_REASON_RATE_LIMITED,
          "the same request was accepted " + MAX_COPIES + " times");
    }
    if (chargedSignatures.get(signature) != null
        || call.request.getRequest().getDeadlineMs() < context.clusterState.getLogTimeMs()) {
      copyCounts.put(copy, new CopyCount(copyCount + 1, context.getNowMs()));
      call.repeated = true;
      return replayLimiter.tryAcquire(copy.connectionId(), 1, context.getNowMs())
          ? null
          : new Rejection(
              RefusalReason.REFUSAL_REASON_RATE_LIMITED,
              "the connection repeats too many requests");
    }
    int limit = client.getRateLimit() > 0 ? client.getRateLimit() : DEFAULT_REQUESTS_PER_SECOND;
    ClientRate rate = rates.get(call.getClient());
    if (rate == null || rate.requestsPerSecond != limit) {
      rate = new ClientRate(limit, context.getNowMs());
      rates.put(call.getClient(), rate);
    }
    int cost =
        replicas.findMember(call.getShard()) != null ? 1 : Math.min(limit, LEARNER_RATE_COST);
    if (!rate.bucket.tryAcquire(cost, context.getNowMs())) {
      rate.refusedUntilMs = context.getNowMs() + BACKOFF_MS;
      return RATE_LIMITED;
    }
    call.charged = true;
    chargedSignatures.put(signature, context.getNowMs());
    copyCounts.put(copy, new CopyCount(copyCount + 1, context.getNowMs()));
    return null;
  }

  /** An expired request is charged to its connection, so its entries are no longer needed. */
  private void evictExpiredRequests() {
    long oldestMs =
        context.getNowMs() - 2L * context.cluster.getParameters().getMaxRequestLifetimeMs();
    copyCounts.evictStale(copies -> copies.countedAtMs() < oldestMs);
    forgeryTimesMs.evictStale(forgedAtMs -> forgedAtMs < oldestMs);
    chargedSignatures.evictStale(chargedAtMs -> chargedAtMs < oldestMs);
  }

  private void admitCall(ClientCall call, Client client, long resultExpiryMs) {
    Rejection rejection = checkAvailability(call);
    if (rejection == null
        && replicas.findHolder(call.getShard()) instanceof Replica holder
        && !storedResults.admitsRequest(holder, call.request.getRequest(), resultExpiryMs)) {
      rejection =
          new Rejection(
              RefusalReason.REFUSAL_REASON_UNAVAILABLE,
              "the shard's stored results exceed their share of the host's disk space");
    }
    if (rejection == null) {
      rejection = chargeClient(call, client);
    }
    if (rejection != null) {
      refuseCall(call, rejection);
    } else if (replicas.findHolder(call.getShard()) instanceof Replica replica) {
      if (!replicas.getDiskPressure().findShortage().isEmpty()) {
        replicas.getDiskPressure().recordAdmission(call.getShard(), replica.getStateBytes());
        call.extraPurgeUnits =
            replicas.getDiskPressure().getExtraPurgeUnits(replica.store.versions);
      }
      replica.proposer.enqueueCall(call);
    }
  }

  private void refuseCall(ClientCall call, Rejection rejection) {
    context.metrics.refusals.accept(1);
    call.sendRefusal(rejection);
  }

  /** Its result is the reason why the request is not authentic, if there is one. */
  private final class AuthenticationJob implements ComputeQueue.Job<Optional<String>> {
    private final ClientCall call;
    private final AdmissionQueue admission;
    private final ClientDirectory clients = context.clusterState.getClients();

    /** The worker looks it up, because that can read pages. */
    private volatile long resultExpiryMs = Long.MIN_VALUE;

    AuthenticationJob(ClientCall call, AdmissionQueue admission) {
      this.admission = admission;
      this.call = call;
    }

    @Override
    public Supplier<Optional<String>> prepareTask() {
      Request request = call.request.getRequest();
      ObjectState limitedState =
          replicas.findHolder(call.getShard()) instanceof Replica holder
              ? storedResults.findLimitedState(holder, request)
              : null;
      return () -> {
        try {
          context.authenticator.verifyRequest(call.request, call.getShard(), clients);
          if (limitedState != null) {
            resultExpiryMs = StoredResultLimit.findResultExpiryMs(limitedState, request);
          }
          return Optional.empty();
        } catch (InvalidMessageException e) {
          return Optional.of(String.valueOf(e.getMessage()));
        }
      };
    }

    @Override
    public void acceptResult(Optional<String> error) {
      if (error.isPresent()) {
        forgeryTimesMs.put(call.connection.getId(), context.getNowMs());
        refuseCall(call, new Rejection(RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC, error.get()));
      } else if (clients.findActiveClient(call.getClient()) instanceof Client client) {
        call.authenticConfigDigest = clients.getConfigDigest();
        admitCall(call, client, resultExpiryMs);
      }
      admission.recordVerified(call);
    }

    @Override
    public void handleOverflow() {
      admission.refuseUnverified(call);
    }
  }
}
