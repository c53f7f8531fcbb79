package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.TestCluster;
import io.cordon.pages.PageDirectory;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Approvals of uniformly drawn prescriptions, whose signatures were verified before the vote. */
public class ExecutionBenchmark extends BenchmarkDefaults {
  private static final int PRESCRIPTION_COUNT = 200_000;
  private static final int REGISTRATIONS_PER_BATCH = 250;
  private static final int REQUEST_COUNT = 8_192;
  private static final int REQUEST_TIMEOUT_MS = 5_000;
  private static final int BATCH_INTERVAL_MS = 20;

  @Param({"2", "64"})
  public int batchSize;

  /** Whether the state is in a page store, whose cache can hold all of it. */
  @Param({"false", "true"})
  public boolean stored;

  /** It is false only before protocol version 4. */
  @Param({"true"})
  public boolean recordsChanges;

  private final TestCluster cluster = TestCluster.newBuilder().build();
  private final ClusterIdentity identity = cluster.getIdentity();
  private final ClientDirectory clients =
      new ClientDirectory(cluster.getGenesis(), identity.getInitialConfig());
  private final BatchExecutor executor =
      new BatchExecutor(identity, RequestAuthenticator.createForVerifiedRequests(identity));
  private final PrescriptionService service = new PrescriptionService();
  private final List<Step> steps = new ArrayList<>();
  private ObjectState startState = ObjectState.EMPTY;
  private Path pageDirectoryPath;
  private PageDirectory pages;
  private long height;
  private long requestCount;

  private record Step(OrderEntry entry, Batch batch) {}

  @Setup
  public void createBatches() throws IOException {
    List<PrescriptionRequest> requests = new ArrayList<>();
    for (int index = 0; index < PRESCRIPTION_COUNT; index++) {
      requests.add(
          new PrescriptionRequest.Register("RX-" + index, "P-1", "D-1", 30, 12, 0, 86_400_000));
      if (requests.size() == REGISTRATIONS_PER_BATCH) {
        startState = executeStep(startState, createStep(requests)).state();
        requests.clear();
      }
    }
    if (stored) {
      pageDirectoryPath = Files.createTempDirectory("cordon-pages");
      pages = new PageDirectory(new StateDirectories(pageDirectoryPath), 1 << 20);
      startState =
          new StoredStates(pages.openStore(0), new NodeCache(1 << 30)).writeState(startState);
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      String prescriptionId = "RX-" + random.nextInt(PRESCRIPTION_COUNT);
      requests.add(new PrescriptionRequest.Authorize(prescriptionId, "C-" + index, 30));
      if (requests.size() == batchSize) {
        steps.add(createStep(requests));
        requests.clear();
      }
    }
    ByteString result = executeStep(startState, steps.getFirst()).results().getFirst().getPayload();
    if (PrescriptionResult.decode(result.toByteArray()).getStatus() != Status.APPROVED) {
      throw new IllegalStateException("the first claim is not approved");
    }
  }

  @TearDown
  public void deleteStore() throws IOException {
    if (stored) {
      pages.deleteStore(0);
      Files.delete(pageDirectoryPath);
    }
  }

  /** One operation is a request. */
  @Benchmark
  @OperationsPerInvocation(REQUEST_COUNT)
  public ObjectState executeRequest() {
    ObjectState state = startState;
    for (Step step : steps) {
      state = executeStep(state, step).state();
    }
    return state;
  }

  private ExecutedBatch executeStep(ObjectState state, Step step) {
    return executor.executeBatch(state, step.entry(), step.batch(), clients, service);
  }

  private Step createStep(List<PrescriptionRequest> requests) {
    long logTimeMs = ++height * BATCH_INTERVAL_MS;
    Batch.Builder batch = Batch.newBuilder();
    for (PrescriptionRequest request : requests) {
      batch.addRequests(
          SignedRequest.newBuilder()
              .setRequest(
                  Request.newBuilder()
                      .setRequestId(Digests.encodeLong(requestCount++))
                      .setDeadlineMs(logTimeMs + REQUEST_TIMEOUT_MS)
                      .setPayload(ByteString.copyFrom(request.encode().payload()))));
    }
    OrderEntry.Builder entry =
        OrderEntry.newBuilder()
            .setHeight(height)
            .setRecordsChanges(recordsChanges)
            .setLogTimeMs(logTimeMs)
            .setConfigDigest(clients.getConfigDigest());
    return new Step(entry.build(), batch.build());
  }
}
