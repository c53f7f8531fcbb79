package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.protocol.proto.WrongRoot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the builder, the accuser and the verifier must agree on about a {@link WrongExecution}. */
final class ExecutionDispute {
  private final ClusterIdentity cluster;
  private final WrongExecution evidence;

  ExecutionDispute(ClusterIdentity cluster, WrongExecution evidence) {
    this.cluster = cluster;
    this.evidence = evidence;
  }

  /**
   * Returns the signer of the disputed statement, then that of the start record if there is one.
   */
  static List<Integer> listSigners(WrongExecution evidence) {
    int host =
        evidence.hasDisputedReport()
            ? evidence.getDisputedReport().getBlock().getHost()
            : evidence.getDisputed().getSignature().getHost();
    return evidence.hasStartRecord()
        ? List.of(host, evidence.getStartRecord().getBlock().getHost())
        : List.of(host);
  }

  /**
   * Returns the statement that the evidence makes if the state roots differ. The start is a root
   * that the accused signed or, for height 1, that of the genesis file. It is never a checkpoint
   * that others signed: a correct replica may have started from another one.
   */
  WrongRoot describeWrongRoot() {
    if (evidence.hasDisputedReport()) {
      CheckpointReport report = evidence.getDisputedReport().getReport();
      return WrongRoot.newBuilder()
          .setShard(evidence.getEntriesCount() == 0 ? 0 : evidence.getEntries(0).getShard())
          .setHeight(report.getHeight())
          .setStateRoot(report.getStateRoot())
          .setOrderHash(report.getOrderHash())
          .setStartHeight(report.getStartHeight())
          .setStartStateRoot(report.getStartStateRoot())
          .build();
    }
    ResultHeader disputed = evidence.getDisputed().getHeader();
    WrongRoot.Builder wrongRoot =
        WrongRoot.newBuilder()
            .setShard(disputed.getShard())
            .setHeight(disputed.getHeight())
            .setStateRoot(disputed.getStateRoot())
            .setOrderHash(disputed.getOrderHash());
    if (findStatedStart() instanceof Checkpoint start) {
      wrongRoot.setStartHeight(start.getHeight()).setStartStateRoot(start.getStateRoot());
    } else if (disputed.getHeight() == 1
        && Integer.compareUnsigned(disputed.getShard(), cluster.getInitialShards().size()) < 0) {
      wrongRoot.setStartStateRoot(cluster.getInitialShards().get(disputed.getShard()).stateRoot());
    } else {
      wrongRoot
          .setStartHeight(disputed.getHeight() - 1)
          .setStartStateRoot(disputed.getPreviousStateRoot());
    }
    return wrongRoot.build();
  }

  /**
   * Returns the inputs of each height, after checking that the disputed order hash binds them all.
   * The order needs no certificate: the accused signed that it executed this one.
   */
  List<ExecutionInput> verifyInputs() throws InvalidMessageException {
    List<OrderEntry> entries = evidence.getEntriesList();
    checkStatements();
    WrongRoot disputed = describeWrongRoot();
    long heightCount = disputed.getHeight() - disputed.getStartHeight();
    if (entries.size() != heightCount || evidence.getBatchesCount() != heightCount) {
      throw new InvalidMessageException(
          "evidence has %d entries and %d batches for %d heights",
          entries.size(), evidence.getBatchesCount(), heightCount);
    }
    EvidenceLimits.checkLimit("configuration count", evidence.getConfigsCount(), heightCount);
    EvidenceLimits.checkLimit(
        "request count",
        evidence.getBatchesList().stream().mapToLong(Batch::getRequestsCount).sum(),
        EvidenceLimits.MAX_REQUESTS);
    OrderChains.verifyChain(
        entries,
        OrderHead.newBuilder()
            .setShard(disputed.getShard())
            .setHeight(disputed.getHeight())
            .setOrderHash(disputed.getOrderHash())
            .build());
    ByteString startOrderHash = entries.getFirst().getPreviousOrderHash();
    // A join without an order hash can be of a copy that the log did not bind to the replica id.
    if (findStatedStart() instanceof Checkpoint start
        && (startOrderHash.isEmpty() || !start.getOrderHash().equals(startOrderHash))) {
      throw new InvalidMessageException("the start is of another order than the entries");
    }
    // A start can precede an abandoned height, whose batch a correct replica never executes.
    if (entries.stream().anyMatch(entry -> entry.getAbandonedHeight() != 0)) {
      throw new InvalidMessageException("the entries include an abandonment");
    }
    return matchInputs(entries);
  }

  /**
   * Bounds the work for the service versions, which the accuser can invent. One height under a real
   * version is always within the limits. Records of earlier releases can exceed them, so only
   * accusers and corroborators check this.
   */
  void checkServiceLimits() throws InvalidMessageException {
    long maxServiceBytes =
        evidence.getConfigsList().stream()
            .mapToLong(config -> config.getService().getSerializedSize())
            .max()
            .orElse(0);
    EvidenceLimits.checkLimit(
        "service version size",
        maxServiceBytes,
        Limits.MAX_OPERATOR_CHANGE_BYTES + cluster.getGenesis().getService().getSerializedSize());
    long readCount =
        evidence.getBatchesList().stream()
            .skip(1)
            .mapToLong(
                batch -> 1 + batch.getRequestsCount() / EvidenceLimits.REQUESTS_PER_SERVICE_READ)
            .sum();
    EvidenceLimits.checkLimit(
        "size of all reads of the service version",
        readCount * maxServiceBytes,
        EvidenceLimits.MAX_SERVICE_READ_BYTES);
  }

  private void checkStatements() throws InvalidMessageException {
    boolean valid =
        evidence.hasDisputedReport()
            ? evidence.getDisputedReport().hasReport()
                && !evidence.hasDisputed()
                && findStatedStart() == null
            : !(evidence.hasStart() && evidence.hasStartRecord());
    if (!valid) {
      throw new InvalidMessageException(
          "evidence must have one report, or one header with at most one start");
    }
  }

  private @Nullable Checkpoint findStatedStart() {
    if (evidence.hasStart()) {
      ResultHeader start = evidence.getStart().getHeader();
      return Checkpoint.newBuilder()
          .setHeight(start.getHeight())
          .setOrderHash(start.getOrderHash())
          .setStateRoot(start.getStateRoot())
          .build();
    }
    return evidence.hasStartRecord()
        ? BlockRecords.getStatedCheckpoint(evidence.getStartRecord())
        : null;
  }

  private List<ExecutionInput> matchInputs(List<OrderEntry> entries)
      throws InvalidMessageException {
    Map<ByteString, ClientDirectory> directories = new HashMap<>();
    for (ExecutionConfig config : evidence.getConfigsList()) {
      ClientDirectory clients = new ClientDirectory(cluster.getGenesis(), config);
      directories.put(clients.getConfigDigest(), clients);
    }
    List<ExecutionInput> inputs = new ArrayList<>();
    for (OrderEntry entry : entries) {
      Batch batch = evidence.getBatches(inputs.size());
      ClientDirectory clients = directories.get(entry.getConfigDigest());
      if (clients == null || !MessageDigests.hashBatch(batch).equals(entry.getBatchDigest())) {
        throw new InvalidMessageException(
            "evidence lacks the batch or configuration of height %d", entry.getHeight());
      }
      inputs.add(new ExecutionInput(entry, batch, clients));
    }
    return inputs;
  }
}
