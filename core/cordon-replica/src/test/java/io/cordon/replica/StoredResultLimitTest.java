package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quota;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.BatchBudget;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredResultLimitTest {
  private static final int CAPACITY_BYTES = 8 << 10;
  private static final int MIN_RESULT_BYTES = 80;
  private static final int RETENTION_MS = 60_000;

  private ReplicaHarness harness =
      new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);

  @BeforeEach
  void activateProtocol() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
  }

  @Test
  void requestsWithARetentionAreRefusedBeforeMemoryIsFullAndAdmittedAfterTheExpiry() {
    harness.getHost(0).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    int admittedCount = 0;
    while (sendRetainedRequest().hasReceipt()) {
      assertThat(++admittedCount * MIN_RESULT_BYTES).isLessThan(CAPACITY_BYTES);
    }
    assertThat(admittedCount * MIN_RESULT_BYTES).isGreaterThan(CAPACITY_BYTES / 2);
    harness.waitForReceipt(harness.sendIncrement(0));

    harness.cluster.runForMs(RETENTION_MS + 10_000);
    for (int index = 0; index < admittedCount / 2; index++) {
      assertThat(sendRetainedRequest().hasReceipt()).isTrue();
    }
  }

  /** With {@code firstLimitedHost} 1, only the voters lack memory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRepeatGetsItsStoredResultWhileNewRequestsAreRefused(int firstLimitedHost) {
    for (int host = firstLimitedHost; host < 10; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    }
    ByteString requestId = ByteString.copyFromUtf8("repeated");
    Receipt first =
        harness.waitForReceipt(startRequest(createRetainedRequest().setRequestId(requestId)));
    storeResultsUntilRefusal();

    Receipt repeat =
        harness.waitForReceipt(startRequest(createRetainedRequest().setRequestId(requestId)));

    assertThat(repeat.getResult().getHeight()).isEqualTo(first.getResult().getHeight());
    assertThat(isRetainedRequestCertified()).isFalse();
  }

  /** Host 4 is a member of the first shard, and a learner of the second. */
  @Test
  void theStateOfALearnerCountsTowardTheDiskSpace() {
    ObjectState learnerState = TransferTest.createState(/* entryCount= */ 4);
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4)
                .setReplicaCounts(5, 4)
                .customizeGenesis(
                    genesis ->
                        genesis.getObjectsBuilder(1).setInitialStateRoot(learnerState.getRoot())),
            _ -> InitialStateSource.createFromStates(_ -> Optional.of(learnerState)),
            1);
    activateProtocol();
    harness.log.groups.get(1).acceptsJoins = false;
    harness.log.groups.get(1).addCandidate(4);
    harness.cluster.runForMs(1_000);
    harness.getHost(4).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;

    long usedBytes = learnerState.getByteCount();
    while (harness
        .waitForReply(
            harness.sendRequest(
                4, harness.testCluster.signRequest(createRetainedRequest().build())))
        .hasReceipt()) {
      usedBytes += MIN_RESULT_BYTES;
      assertThat(usedBytes).isLessThan(CAPACITY_BYTES);
    }

    assertThat(usedBytes).isGreaterThan(learnerState.getByteCount());
  }

  @Test
  void oneClientsStoredResultsGetNoOtherClientRefused() {
    harness.getHost(0).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    storeResultsUntilRefusal();

    ManagerMessage reply = harness.waitForReply(startRequest(createRetainedRequest().setClient(1)));

    assertThat(reply.hasReceipt()).as("receipt in %s", reply).isTrue();
  }

  @Test
  void aSecondClientLeavesMemoryForRequestsWithoutARetentionAndTheirSharesExpire() {
    for (int host = 0; host < 4; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    }
    for (int firstClient : new int[] {0, 1}) {
      int firstCount = countAdmittedRequests(firstClient);
      assertThat(countAdmittedRequests(1 - firstClient)).isBetween(2, firstCount / 4);
      assertThat(countAdmittedRequests(firstClient)).isZero();
      harness.waitForReceipt(harness.sendIncrement(0));
      harness.cluster.runForMs(RETENTION_MS + 10_000);
    }
  }

  /** Host 0 proposes, and applies no limit. */
  @Test
  void aHostileProposerCannotStoreResultsBeyondTheMemoryOfItsVoters() {
    for (int host = 1; host < 4; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    }
    int storedBytes = 0;
    while (storedBytes < 2 * CAPACITY_BYTES && isRetainedRequestCertified()) {
      storedBytes += MIN_RESULT_BYTES;
    }
    assertThat(storedBytes).as("stored result bytes").isLessThan(CAPACITY_BYTES);
  }

  @Test
  void votersWithoutMemoryGetNoComplaintsAndVoteAgainAfterTheExpiry() {
    for (int host = 1; host < 10; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    }
    storeResultsUntilRefusal();

    for (int index = 0; index < 4; index++) {
      assertThat(isRetainedRequestCertified()).isFalse();
    }

    assertThat(countComplaints()).isZero();
    harness.waitForReceipt(harness.sendIncrement(1));
    harness.cluster.runForMs(RETENTION_MS + 10_000);
    assertThat(isRetainedRequestCertified()).isTrue();
  }

  /** The results exceed their share, but hosts 2 and 3 act as if they had half of their memory. */
  @Test
  void membersThatFeignALackOfMemoryGetComplaints() {
    for (int host = 0; host < 10; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes =
          host == 2 || host == 3 ? CAPACITY_BYTES : 2 * CAPACITY_BYTES;
    }
    storeResultsUntilRefusal();

    isRetainedRequestCertified();

    assertThat(countComplaints()).isPositive();
  }

  /** The restart empties the page cache. Admission runs on the event loop. */
  @Test
  void admissionNearTheStateCapacityReadsNoPage() {
    Set<String> readingMethods = recordPageReadsNearCapacity();

    for (int index = 0; index < 10; index++) {
      sendRetainedRequest();
    }

    assertThat(readingMethods)
        .as("page reads during admission")
        .contains("findResultExpiryMs")
        .doesNotContain("acceptCall", "prepareTask", "admitCall", "admitsRequest");
  }

  @Test
  void aVoterNearTheStateCapacityReadsNoPageOnTheEventLoop() {
    Set<String> readingMethods = recordPageReadsNearCapacity();

    for (int index = 0; index < 10; index++) {
      harness.waitForReceipt(
          harness.sendRequest(1, harness.testCluster.signRequest(createRetainedRequest().build())));
    }

    assertThat(readingMethods).as("page reads before a vote").doesNotContain("acceptProposal");
  }

  /** Host 0 gets the batch only from witnesses, and the quorum needs its vote. */
  @Test
  void aProbedVoterNearTheStateCapacityReadsNoPageOnTheEventLoop() {
    Set<String> readingMethods = recordPageReadsNearCapacity();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, receiver, channel, _) ->
                receiver != 3 && (receiver != 0 || channel != Channel.REPLICA));

    for (int index = 0; index < 3; index++) {
      harness.sendRequest(1, harness.testCluster.signRequest(createRetainedRequest().build()));
      harness.cluster.runForMs(2_000);
    }

    assertThat(readingMethods)
        .as("page reads before the answer to a probe")
        .contains("findResultExpiryMs")
        .doesNotContain("acceptDemand");
  }

  /** Collects the methods on the stack at each read of host 0. Its caches are empty. */
  private Set<String> recordPageReadsNearCapacity() {
    for (int round = 0; round < 20; round++) {
      IntStream.range(0, 50)
          .mapToObj(_ -> startRetainedRequest())
          .toList()
          .forEach(harness::waitForReceipt);
    }
    harness.runLoad(0, 10_000);
    assertThat(harness.getMetric(0, "replica_snapshots")).isPositive();
    harness.getHost(0).restart();
    harness.cluster.runForMs(2_000);
    harness.waitForReceipt(harness.sendIncrement(0));
    harness.getHost(0).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    Set<String> methodNames = new TreeSet<>();
    harness
        .getHost(0)
        .getStateDisk()
        .setReadListener(
            () ->
                StackWalker.getInstance().forEach(frame -> methodNames.add(frame.getMethodName())));
    return methodNames;
  }

  private int countAdmittedRequests(int client) {
    int admittedCount = 0;
    while (harness
        .waitForReply(startRequest(createRetainedRequest().setClient(client)))
        .hasReceipt()) {
      assertThat(++admittedCount * MIN_RESULT_BYTES).isLessThan(CAPACITY_BYTES);
    }
    return admittedCount;
  }

  /** Each worker task looks up the results of one batch of 400 requests. */
  @Test
  @ExpectedFailure(
      reason =
          "A nearly full voter looks up a refused batch's requests without charging its domain",
      messagePattern = "requests looked up in 4 s")
  void aNearlyFullVoterLooksUpRefusedBatchesOnlyAtTheRateOfTheirDomain() {
    for (int host = 1; host < 10; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    }
    storeResultsUntilRefusal();
    countTasksDuringFlood(/* seconds= */ 10);

    assertThat(400 * countTasksDuringFlood(/* seconds= */ 4))
        .as("requests looked up in 4 s")
        .isLessThanOrEqualTo(2 * 4 * Quota.scaleLimit(BatchBudget.TOKENS_PER_SECOND, 10));
  }

  /** Host 0 sends host 1 fifty batches a second. */
  private long countTasksDuringFlood(int seconds) {
    TestHost voter = harness.getHost(1).getHandler(TestHost.class);
    long startCount = voter.computeTaskCount;
    for (int index = 0; index < 50 * seconds; index++) {
      Request request = createRetainedRequest().build();
      Batch.Builder batch =
          Batch.newBuilder()
              .setProposerReplicaId(harness.group.findMember(0).getReplicaId())
              .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + 900)
              .addAllRequests(Collections.nCopies(400, harness.testCluster.signRequest(request)));
      harness.sendMessage(
          0, 1, Channel.REPLICA, ReplicaMessage.newBuilder().addBatches(batch).build());
      harness.cluster.runForMs(20);
    }
    return voter.computeTaskCount - startCount;
  }

  private void storeResultsUntilRefusal() {
    for (int count = 0; isRetainedRequestCertified(); count++) {
      assertThat(count * MIN_RESULT_BYTES).isLessThan(CAPACITY_BYTES);
    }
  }

  /** Omits the proposer's own witness. */
  private long countComplaints() {
    return IntStream.range(1, 10)
        .mapToLong(host -> harness.getMetric(host, "witness_complaints"))
        .sum();
  }

  /** The proposer of a batch without a quorum of votes does not reply within the timeout. */
  private boolean isRetainedRequestCertified() {
    long callId = startRetainedRequest();
    for (int elapsedMs = 0; elapsedMs < 5_000 && !harness.hasReply(callId); elapsedMs += 10) {
      harness.cluster.runForMs(10);
    }
    return harness.hasReply(callId) && harness.waitForReply(callId).hasReceipt();
  }

  private ManagerMessage sendRetainedRequest() {
    return harness.waitForReply(startRetainedRequest());
  }

  private long startRetainedRequest() {
    return startRequest(createRetainedRequest());
  }

  private Request.Builder createRetainedRequest() {
    return harness.createRequest(0, 0, "").getRequest().toBuilder().setRetentionMs(RETENTION_MS);
  }

  private long startRequest(Request.Builder request) {
    return harness.sendRequest(0, harness.testCluster.signRequest(request.build()));
  }
}
