package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.WrongExecution;
import java.util.ArrayList;
import java.util.List;

/** The correct execution of one shard, and the means to sign true and false headers of it. */
final class ObjectHistory {
  static final int HEIGHT_COUNT = 6;
  static final ByteString OTHER_DIGEST = ByteString.copyFromUtf8("x".repeat(32));

  final TestCluster cluster;
  final List<ExecutionInput> inputs = new ArrayList<>();
  final List<ObjectState> states = new ArrayList<>(List.of(ObjectState.EMPTY));
  private final List<ResultHeader> headers = new ArrayList<>();
  private final BatchExecutor executor;

  ObjectHistory(TestCluster cluster, int shard, int requestsPerBatch) {
    this(cluster, shard, requestsPerBatch, /* isolatesRequests= */ false);
  }

  ObjectHistory(TestCluster cluster, int shard, int requestsPerBatch, boolean isolatesRequests) {
    this.cluster = cluster;
    ClusterIdentity identity = cluster.getIdentity();
    executor = new BatchExecutor(identity, new RequestAuthenticator(identity));
    ClientDirectory clients =
        new ClientDirectory(cluster.getGenesis(), identity.getInitialConfig());
    ByteString orderHash = identity.computeInitialOrderHash(shard);
    for (int height = 1; height <= HEIGHT_COUNT; height++) {
      Batch.Builder batch = Batch.newBuilder().setShard(shard);
      for (int i = 0; i < requestsPerBatch; i++) {
        ByteString id = Digests.encodeLong(height * 1000L + i);
        batch.addRequests(
            cluster.signRequest(
                Request.newBuilder()
                    .setObject(
                        identity.hasObjectDirectories() ? i % identity.getObjectCount() : shard)
                    .setRequestId(id)
                    .setPayload(id)
                    .setDeadlineMs(height + 2)
                    .build()));
      }
      OrderEntry entry =
          OrderEntry.newBuilder()
              .setShard(shard)
              .addAllObjectRanges(listObjectRanges(identity, height))
              .setHeight(height)
              .setPreviousOrderHash(orderHash)
              .setBatchDigest(MessageDigests.hashBatch(batch.build()))
              .setLogTimeMs(height)
              .setIsolatesRequests(isolatesRequests)
              .setConfigDigest(clients.getConfigDigest())
              .build();
      ExecutedBatch executed =
          executor.executeBatch(
              states.getLast(), entry, batch.build(), clients, new CounterService());
      inputs.add(new ExecutionInput(entry, batch.build(), clients));
      states.add(executed.state());
      headers.add(executed.header());
      orderHash = executed.header().getOrderHash();
    }
  }

  /** A shard with a directory starts with all objects, and loses one at every second height. */
  private static List<Integer> listObjectRanges(ClusterIdentity identity, int height) {
    return identity.hasObjectDirectories()
        ? List.of(0, identity.getObjectCount() - height / 2)
        : List.of();
  }

  static TestCluster.Builder createClusterBuilder() {
    return TestCluster.newBuilder().setServiceName("counter");
  }

  ResultHeader.Builder getHeader(int height) {
    return headers.get(height - 1).toBuilder();
  }

  SignedHeader signHeader(int host, long replicaId, ResultHeader.Builder header) {
    return ResultHeaders.signHeaders(
            cluster.createHostSigner(host),
            host,
            List.of(new ResultHeaders.Unsigned(replicaId, header.build())))
        .getFirst();
  }

  SignedHeader signHeader(int host, ResultHeader.Builder header) {
    return signHeader(host, 7, header);
  }

  /** Starts at the host's correct header of {@code startHeight}, or without one if that is 0. */
  Evidence proveWrongExecution(int host, int startHeight, ResultHeader.Builder lie)
      throws InvalidMessageException {
    int height = (int) lie.getHeight();
    int stateHeight = startHeight == 0 ? height - 1 : startHeight;
    WrongExecution.Builder statements =
        WrongExecution.newBuilder().setDisputed(signHeader(host, lie));
    if (startHeight != 0) {
      statements.setStart(signHeader(host, getHeader(startHeight)));
    }
    return new WrongExecutionBuilder(executor, CounterService.RESOLVER)
        .buildEvidence(
            statements.build(), states.get(stateHeight), inputs.subList(stateHeight, height));
  }

  /** Proves that the host signed another state root at height 4, starting from height 2. */
  Evidence proveWrongRoot(int host) throws InvalidMessageException {
    return proveWrongExecution(host, 2, getHeader(4).setStateRoot(OTHER_DIGEST));
  }

  Evidence proveConflict(int host) {
    return EvidenceBuilders.buildConflictingHeaders(
        signHeader(host, getHeader(3)),
        signHeader(host, getHeader(3).setResultsRoot(OTHER_DIGEST)));
  }

  /**
   * Compares {@code header} with the order of shard 0, which {@code attesterCount} domains attest.
   */
  Evidence proveContradiction(int host, ResultHeader.Builder header, int attesterCount) {
    List<OrderHead> heads =
        List.of(
            OrderHead.newBuilder()
                .setHeight(HEIGHT_COUNT)
                .setOrderHash(headers.getLast().getOrderHash())
                .build());
    StateSummary.Builder summary =
        StateSummary.newBuilder().setHeadsRoot(MessageDigests.buildHeadsTree(heads).getRoot());
    return EvidenceBuilders.buildOrderContradiction(
        signHeader(host, header),
        Epochs.certifySummary(cluster, cluster.getRoster(), summary, attesterCount),
        heads,
        inputs.subList((int) header.getHeight() - 1, HEIGHT_COUNT).stream()
            .map(ExecutionInput::entry)
            .toList());
  }

  SignedBlockHeader signBlock(int host, BlockHeader.Builder header) {
    ByteString blockId = MessageDigests.hashBlockHeader(header.build());
    return SignedBlockHeader.newBuilder()
        .setHeader(header)
        .setHost(host)
        .setSignature(cluster.createHostSigner(host).signDigest(Purpose.BLOCK, blockId))
        .build();
  }

  Evidence proveEquivocation(int firstHost, int secondHost) {
    BlockHeader.Builder block =
        BlockHeader.newBuilder().setRound(5).setDomain(cluster.getRoster().getDomainOf(firstHost));
    return EvidenceBuilders.buildConflictingBlocks(
        signBlock(firstHost, block), signBlock(secondHost, block.setContentDigest(OTHER_DIGEST)));
  }
}
