package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangeChainTest {
  private static final int CONSUMER = 0;

  private final ExecutorHarness harness = new ExecutorHarness();
  private final ByteString clusterId = harness.cluster.getIdentity().getClusterId();

  @BeforeEach
  void enrolConsumer() {
    harness.recordsChanges = true;
    Client consumer =
        harness.cluster.getGenesis().getClients(CONSUMER).toBuilder()
            .addRoles(Role.ROLE_CHANGEFEED)
            .build();
    harness.clients =
        new ClientDirectory(
            harness.cluster.getGenesis(),
            ExecutionConfig.newBuilder().addClientOverrides(consumer).build());
  }

  @Test
  void onlySuccessfulWritesAreChanges() {
    harness.script =
        (context, payload) -> {
          if (payload[0] == 'r') {
            return context.get(payload).orElse(payload);
          }
          byte[] count = ExecutorHarness.incrementCounter(context, payload);
          if (payload[0] == 'f') {
            throw new IllegalStateException("after a write");
          }
          return count;
        };
    ChangeBlock block =
        executeRequests(
                createRequest("a", "read"),
                createRequest("b", "write"),
                createRequest("b", "write"),
                createRequest("c", "fail"),
                createRequest("d", "write").setDeadlineMs(0),
                createRequest("e", "write"))
            .changeBlocks()
            .getFirst()
            .block();

    assertThat(block.getChangesList()).extracting(Change::getIndex).containsExactly(1, 5);
    assertThat(block.getChanges(1).getResult().toByteArray()).containsExactly(2);
    assertThat(executeRequests(createRequest("g", "read")).changeBlocks()).isEmpty();
    assertThat(readHead().getSequence()).isEqualTo(1);
    assertThat(readHead().getDigests(0)).isEqualTo(ChangeChains.hashBlock(block));
  }

  @Test
  void aReadOfTheHeadPrecedesItsBatchAndNeedsTheRole() {
    executeRequests(createRequest("a", "key"));
    ChangeHead head = readHead();

    List<Result> results =
        executeRequests(
                createRequest("b", "key"), createHeadRead("c"), createHeadRead("d").setClient(1))
            .results();

    assertThat(results.get(1).getPayload()).isEqualTo(head.toByteString());
    assertThat(results.get(2).getStatus()).isEqualTo(ResultStatus.RESULT_STATUS_NOT_AUTHENTIC);
  }

  @Test
  void aStoredAnswerOfTheServiceDoesNotAnswerAReadOfTheHead() {
    executeRequests(createHeadRead("a").clearReadsChangeHead());

    assertThat(harness.executeRequest(createHeadRead("a")).getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED);
  }

  @Test
  void theOriginNamesTheStateBeforeTheFirstRecordedBatch() {
    harness.recordsChanges = false;
    assertThat(executeRequests(createRequest("a", "key")).changeBlocks()).isEmpty();
    ChangeHead earlierOrigin = readHead();
    executeRequests(createRequest("b", "key"));
    ChangeHead origin = readHead();

    harness.recordsChanges = true;
    executeRequests(createHeadRead("c"));

    assertThat(readHead()).isEqualTo(origin).isNotEqualTo(earlierOrigin);
    assertThat(
            executeRequests(createRequest("d", "key"))
                .changeBlocks()
                .getFirst()
                .block()
                .getPreviousDigests(0))
        .isEqualTo(origin.getDigests(0));
    assertThat(
            ChangeHeads.readHead(harness.state, ByteString.copyFrom(new byte[32]), 0).getSequence())
        .isZero();
  }

  @Test
  void aProofGivesTheSameBlockAndRoot() throws InvalidMessageException {
    for (int index = 0; index < 300; index++) {
      executeRequests(createRequest("id" + index, "key" + index));
    }
    List<SignedRequest> requests =
        List.of(harness.cluster.signRequest(createRequest("last", "key").build()));
    ProofRecorder recorder = new ProofRecorder(harness.state);
    ExecutedBatch expected = harness.executeOn(recorder.getRecordedState(), requests);

    ExecutedBatch actual =
        harness.executeOn(
            ObjectState.decodeProof(harness.state.getRoot(), recorder.encodeProof()), requests);

    assertThat(actual.header()).isEqualTo(expected.header());
    assertThat(actual.changeBlocks().getFirst()).isEqualTo(expected.changeBlocks().getFirst());
  }

  @Test
  void aReplayRestoresTheDataTheHeadAndRetainedResults() throws InvalidMessageException {
    harness.retentionMs = OptionalLong.of(10);
    executeRequests(createRequest("first", "counter"));
    ObjectState backup = harness.state;
    List<ChangeBlock> blocks = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      harness.logTimeMs += 1_000;
      blocks.add(
          executeRequests(createRequest("id" + index, "counter").setRetentionMs(30_000))
              .changeBlocks()
              .getFirst()
              .block());
    }
    ChangeHead head = readHead();

    ChangeReplayer replayer =
        new ChangeReplayer(harness.cluster.getIdentity(), 0, backup, harness.logTimeMs);
    for (ChangeBlock block : blocks) {
      replayer.replayBlock(block, harness.createService(), _ -> Optional.empty());
    }
    harness.state = replayer.commitState();

    assertThat(readHead()).isEqualTo(head);
    assertThat(harness.executeRequest(createRequest("id60", "counter")).getHeight()).isEqualTo(62);
    assertThat(harness.getCounter()).isEqualTo(71);
  }

  @Test
  void aReplayRefusesOtherWritesAndAGap() {
    ChangeBlock first =
        executeRequests(createRequest("a", "key")).changeBlocks().getFirst().block();
    ChangeBlock second =
        executeRequests(createRequest("b", "other")).changeBlocks().getFirst().block();
    assertThatThrownBy(() -> replayOnEmptyState(second))
        .hasMessageContaining("block 2 (height 2) of object 0 after block 0");

    harness.script =
        (context, key) -> {
          context.put(key, new byte[] {9});
          return new byte[] {1};
        };
    assertThatThrownBy(() -> replayOnEmptyState(first)).isInstanceOf(InvalidMessageException.class);
  }

  private void replayOnEmptyState(ChangeBlock block) throws InvalidMessageException {
    new ChangeReplayer(harness.cluster.getIdentity(), 0, ObjectState.EMPTY, 0)
        .replayBlock(block, harness.createService(), _ -> Optional.empty());
  }

  private ChangeHead readHead() {
    return ChangeHeads.readHead(harness.state, clusterId, 0);
  }

  private Request.Builder createRequest(String id, String payload) {
    return harness.createRequest(id).setPayload(ByteString.copyFromUtf8(payload));
  }

  private Request.Builder createHeadRead(String id) {
    return createRequest(id, "").setClient(CONSUMER).setReadsChangeHead(true);
  }

  private ExecutedBatch executeRequests(Request.Builder... requests) {
    return harness.executeBatch(
        Stream.of(requests).map(request -> harness.cluster.signRequest(request.build())).toList());
  }
}
