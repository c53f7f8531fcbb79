package io.cordon.execution;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.api.Service;
import io.cordon.execution.ShardBatch.OpenObject;
import io.cordon.protocol.Batches;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes ordered batches as a pure function of their inputs. It is thread-safe. */
public final class BatchExecutor {
  /** The most that one request adds: its budget, the access that crosses it, and deduplication. */
  private static final int REQUEST_RESERVE_UNITS =
      ExecutionLimits.MAX_REQUEST_UNITS + 2 * ExecutionLimits.MAX_ACCESS_UNITS;

  private final ClusterIdentity cluster;
  private final RequestAuthenticator authenticator;

  public BatchExecutor(ClusterIdentity cluster, RequestAuthenticator authenticator) {
    this.cluster = cluster;
    this.authenticator = authenticator;
  }

  public ClusterIdentity getCluster() {
    return cluster;
  }

  /**
   * Executes {@code batch}, whose digest the caller has compared with the entry's. Any content of a
   * batch has a defined outcome. Failures of this host, such as {@link OutOfMemoryError} and {@link
   * LinkageError}, propagate and never become a result.
   *
   * @param clients the configuration that {@code entry} names
   * @param service the code of that configuration's service version
   * @throws MissingStateException if {@code state} comes from a proof that is insufficient
   * @throws StateReadException if {@code state} is stored and this host cannot read it
   */
  public ExecutedBatch executeBatch(
      ObjectState state, OrderEntry entry, Batch batch, ClientDirectory clients, Service service) {
    checkInvariant(
        clients.getConfigDigest().equals(entry.getConfigDigest()),
        "height %d of shard %d names another configuration",
        entry.getHeight(),
        entry.getShard());
    BatchRun run = new BatchRun(state, entry, clients, service);
    boolean callsService = !UnusedService.isSufficient(clients.getConfig().getService(), batch);
    if (callsService) {
      run.shard.startRequests(
          ExpiryHorizon.findRetentionMs(service, clients.getConfig().getService()));
    }
    List<Result> results = new ArrayList<>(batch.getRequestsCount());
    // The log limits the sizes that votes name, so a larger batch must not add to the work or to a
    // proof.
    boolean oversized = entry.getBatchKib() != 0 && Batches.getSizeKib(batch) > entry.getBatchKib();
    List<SignedRequest> requests = oversized ? List.of() : batch.getRequestsList();
    if (service instanceof SpeculativeService speculative) {
      run.service = speculative.speculateBatch(run.createPreview(requests));
    }
    for (SignedRequest request : requests) {
      ByteString digest = MessageDigests.hashRequest(request.getRequest());
      results.add(
          run.executeRequest(request, digest, results.size()).setRequestDigest(digest).build());
    }
    ObjectState newState =
        callsService
            ? run.shard.commitWrites(Integer.toUnsignedLong(batch.getExtraPurgeUnits()))
            : run.shard.getStartState();
    MerkleTree resultsTree = MessageDigests.buildResultsTree(results);
    ResultHeader header =
        ResultHeader.newBuilder()
            .setShard(entry.getShard())
            .setView(entry.getView())
            .setHeight(entry.getHeight())
            .setOrderHash(MessageDigests.hashOrderEntry(entry))
            .setPreviousStateRoot(state.getRoot())
            .setStateRoot(newState.getRoot())
            .setResultsRoot(resultsTree.getRoot())
            .build();
    int[] clientIds = new int[results.size()];
    Arrays.setAll(clientIds, index -> batch.getRequests(index).getRequest().getClient());
    int[] objects = new int[results.size()];
    for (int index = 0; index < objects.length; index++) {
      int object = batch.getRequests(index).getRequest().getObject();
      objects[index] = run.shard.hasObject(object) ? object : Directories.NO_OBJECT;
    }
    return new ExecutedBatch(
        newState,
        List.copyOf(results),
        resultsTree,
        header,
        run.usedUnits + run.shard.getUsedUnits(),
        run.shard.getHorizonMs(),
        run.newRequestBytes,
        List.copyOf(run.repeats),
        List.copyOf(run.retainedResults),
        List.copyOf(run.failures),
        run.shard.getChangeBlocks(),
        clientIds,
        objects);
  }

  static Result.Builder setPosition(Result.Builder result, OrderEntry entry, int index) {
    return result.setHeight(entry.getHeight()).setIndex(index).setLogTimeMs(entry.getLogTimeMs());
  }

  /** A stored result has the hash of the request's payload in the field of the request digest. */
  static Entry createStoredResult(Request request, Result.Builder result) {
    return new Entry(
        result.setRequestDigest(hashPayload(request)).build().toByteArray(),
        getResultExpiryMs(request));
  }

  private static long getResultExpiryMs(Request request) {
    return request.getDeadlineMs() + request.getRetentionMs() + 1;
  }

  /**
   * It is empty for a read of the head, so that a reused id cannot pass a service's answer off as
   * one.
   */
  private static ByteString hashPayload(Request request) {
    return request.getReadsChangeHead()
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(
            StateHashes.computeHash(StateHashes.PAYLOAD_TAG, request.getPayload().toByteArray()));
  }

  /** The mutable part of one call of {@link #executeBatch}. */
  private final class BatchRun {
    private final ShardBatch shard;
    private final OrderEntry entry;
    private final ClientDirectory clients;
    private final List<String> failures = new ArrayList<>();
    private final List<Request> repeats = new ArrayList<>();
    private final List<ExecutedBatch.RetainedResult> retainedResults = new ArrayList<>();
    private final Map<Integer, Integer> stepBlocksByClient = new HashMap<>();
    private Service service;
    private int stepBlockCount;
    private long usedUnits;
    private int newRequestBytes;

    BatchRun(ObjectState startState, OrderEntry entry, ClientDirectory clients, Service service) {
      this.shard = new ShardBatch(cluster, startState, entry, clients.getConfig());
      this.entry = entry;
      this.clients = clients;
      this.service = service;
    }

    SpeculativeService.Preview createPreview(List<SignedRequest> requests) {
      List<SpeculativeService.Call> calls = new ArrayList<>(requests.size());
      for (SignedRequest signed : requests) {
        Request request = signed.getRequest();
        if (findCaller(signed, () -> MessageDigests.hashRequest(request)) instanceof Client caller
            && shard.hasObject(request.getObject())
            && !request.getReadsChangeHead()
            && request.getDeadlineMs() >= entry.getLogTimeMs()) {
          calls.add(BatchPreviews.createCall(request, caller));
        }
      }
      return BatchPreviews.createPreview(
          shard,
          entry.getLogTimeMs(),
          cluster.getObjectCount(),
          clients.getConfig().getService(),
          calls);
    }

    /** Returns null if the request is not authentic. */
    private @Nullable Client findCaller(SignedRequest signed, Supplier<ByteString> digest) {
      try {
        return entry.getAuthenticated()
            ? authenticator.checkRequest(signed.getRequest(), entry.getShard(), clients)
            : authenticator.verifyRequest(signed, digest.get(), entry.getShard(), clients);
      } catch (InvalidMessageException e) {
        return null;
      }
    }

    Result.Builder executeRequest(SignedRequest signedRequest, ByteString digest, int index) {
      long reservedUnits = REQUEST_RESERVE_UNITS + shard.getReservedUnits();
      if (usedUnits + shard.getUsedUnits() + reservedUnits > ExecutionLimits.MAX_BATCH_UNITS
          || lacksSteps(signedRequest.getRequest())) {
        return createRejection(ResultStatus.RESULT_STATUS_BATCH_FULL, index);
      }
      if (!(findCaller(signedRequest, () -> digest) instanceof Client caller)) {
        return createRejection(ResultStatus.RESULT_STATUS_NOT_AUTHENTIC, index);
      }
      Request request = signedRequest.getRequest();
      if (!shard.hasObject(request.getObject())) {
        return createRejection(ResultStatus.RESULT_STATUS_WRONG_SHARD, index);
      }
      long lifetimeMs = cluster.getParameters().getMaxRequestLifetimeMs();
      if (request.getDeadlineMs() > entry.getLogTimeMs() + lifetimeMs) {
        return createRejection(ResultStatus.RESULT_STATUS_DEADLINE_TOO_FAR, index);
      }
      return executeOnce(signedRequest, caller, index);
    }

    private boolean lacksSteps(Request request) {
      return stepBlockCount > 0
          && (stepBlockCount >= ExecutionLimits.MAX_BATCH_STEP_BLOCKS
              || stepBlocksByClient.getOrDefault(request.getClient(), 0)
                  >= ExecutionLimits.MAX_CLIENT_STEP_BLOCKS);
    }

    private Result.Builder executeOnce(SignedRequest signedRequest, Client caller, int index) {
      Request request = signedRequest.getRequest();
      KeyHash key = KeyHash.hashRequestKey(request.getClient(), request.getRequestId());
      OpenObject object = shard.openObject(request.getObject());
      TrieReader.Lookup lookup = object.state().findEntry(key);
      usedUnits += lookup.proofBytes() + TrieNode.PAGE_BYTES;
      long expiresAtMs = getResultExpiryMs(request);
      Entry stored = lookup.entry();
      if (stored.isVisible(entry.getLogTimeMs())) {
        if (expiresAtMs > stored.expiresAtMs()) {
          // Otherwise a replay of this copy could execute after the entry expires.
          storeResult(object, request, key, new Entry(stored.value(), expiresAtMs));
        }
        if (expiresAtMs != stored.expiresAtMs()
            && request.getDeadlineMs() >= entry.getLogTimeMs()) {
          repeats.add(request);
        }
        return answerDuplicate(stored, hashPayload(request), index);
      }
      if (request.getDeadlineMs() < entry.getLogTimeMs()) {
        return createRejection(ResultStatus.RESULT_STATUS_DEADLINE_PASSED, index);
      }
      Result.Builder result =
          request.getReadsChangeHead()
              ? readChangeHead(object.recorder(), index)
              : callService(object, request, caller, index);
      newRequestBytes += signedRequest.getSerializedSize();
      storeResult(object, request, key, createStoredResult(request, result));
      return result;
    }

    private Result.Builder readChangeHead(@Nullable ChangeRecorder recorder, int index) {
      return recorder == null
          ? createRejection(ResultStatus.RESULT_STATUS_NOT_AUTHENTIC, index)
          : setPosition(
              Result.newBuilder()
                  .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
                  .setPayload(recorder.getStartHead().toByteString()),
              entry,
              index);
    }

    private Result.Builder callService(
        OpenObject object, Request request, Client caller, int index) {
      ServiceCall call =
          new ServiceCall(
              object.state(),
              request.getObject(),
              entry.getLogTimeMs(),
              clients.getConfig().getService(),
              caller,
              cluster.getObjectCount(),
              object.state().getHorizonMs());
      Result.Builder result =
          setPosition(call.invokeService(service, request.getPayload()), entry, index);
      usedUnits += call.getUsedUnits();
      if (call.getStepBlockCount() > 0) {
        stepBlockCount += call.getStepBlockCount();
        stepBlocksByClient.merge(request.getClient(), call.getStepBlockCount(), Integer::sum);
      }
      call.describeFailure().ifPresent(failures::add);
      if (object.recorder() instanceof ChangeRecorder recorder) {
        recorder.recordCall(request, caller, result, call);
        if (entry.getRecordsResults()) {
          recorder.recordResult(request, result, call);
        }
      }
      return result;
    }

    private void storeResult(OpenObject object, Request request, KeyHash key, Entry result) {
      object.state().putEntry(key, result);
      if (request.getRetentionMs() != 0) {
        retainedResults.add(
            new ExecutedBatch.RetainedResult(
                request.getClient(), KeyHash.BYTES + result.value().length, result.expiresAtMs()));
      }
    }

    private Result.Builder answerDuplicate(Entry stored, ByteString payloadHash, int index) {
      try {
        Result result =
            Messages.parseMessage(Result.parser(), UnsafeByteOperations.unsafeWrap(stored.value()));
        return result.getRequestDigest().equals(payloadHash)
            ? result.toBuilder()
            : createRejection(ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED, index);
      } catch (InvalidMessageException e) {
        // Only a state that a liar invented has such an entry, and evidence can carry one.
        return createRejection(ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED, index);
      }
    }

    private Result.Builder createRejection(ResultStatus status, int index) {
      return setPosition(Result.newBuilder().setStatus(status), entry, index);
    }
  }
}
