package io.cordon.execution;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_DEADLINE_PASSED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_DEADLINE_TOO_FAR;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_NOT_AUTHENTIC;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_REQUEST_ID_REUSED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.RequestIds;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchExecutorTest {
  private final ExecutorHarness harness = new ExecutorHarness();

  private ResultStatus getStatus(Request.Builder request) {
    return harness.executeRequest(request).getStatus();
  }

  private ResultStatus getStatus(SignedRequest request) {
    return harness.executeBatch(List.of(request)).results().getFirst().getStatus();
  }

  private void overrideClient(Client.Builder client) {
    harness.clients =
        new ClientDirectory(
            harness.cluster.getGenesis(),
            ExecutionConfig.newBuilder().addClientOverrides(client).build());
  }

  @Test
  void theResultsOfOnePeriodShareAPageAndStillDeduplicate() {
    harness.authenticated = true;
    for (int period = 0; period < 40; period++) {
      harness.executeBatch(createPeriodRequests(64L * period));
    }
    List<SignedRequest> requests = createPeriodRequests(64L * 40);
    ProofRecorder recorder = new ProofRecorder(harness.state);
    harness.executeOn(recorder.getRecordedState(), requests);
    assertThat(harness.state.getByteCount()).isGreaterThan(15 * TrieNode.PAGE_BYTES);
    assertThat(recorder.encodeProof().size()).isLessThan(2 * TrieNode.PAGE_BYTES);

    List<Result> results = harness.executeBatch(requests).results();
    assertThat(harness.executeBatch(requests).results()).isEqualTo(results);
  }

  private List<SignedRequest> createPeriodRequests(long timeMs) {
    return IntStream.range(0, 10)
        .mapToObj(
            sequence -> RequestIds.createId(timeMs, new byte[RequestIds.RANDOM_BYTES], sequence))
        .map(
            id ->
                SignedRequest.newBuilder()
                    .setRequest(harness.createRequest("").setRequestId(id))
                    .build())
        .toList();
  }

  @Test
  void anAuthenticatedEntrySkipsTheSignatureButNotTheClientCheck() {
    SignedRequest unsigned =
        SignedRequest.newBuilder().setRequest(harness.createRequest("a")).build();
    SignedRequest unknown =
        SignedRequest.newBuilder().setRequest(harness.createRequest("b").setClient(99)).build();
    assertThat(harness.executeBatch(List.of(unsigned)).results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_NOT_AUTHENTIC);

    harness.authenticated = true;
    assertThat(harness.executeBatch(List.of(unsigned, unknown)).results())
        .extracting(Result::getStatus)
        .containsExactly(
            ResultStatus.RESULT_STATUS_EXECUTED, ResultStatus.RESULT_STATUS_NOT_AUTHENTIC);
  }

  @Test
  void theHeaderBindsBothRootsAndEveryResult() {
    SignedRequest request = harness.cluster.signRequest(harness.createRequest("a").build());
    ExecutedBatch executed = harness.executeBatch(List.of(request, request));
    assertThat(executed.header().getPreviousStateRoot()).isEqualTo(ObjectState.EMPTY.getRoot());
    assertThat(executed.header().getStateRoot()).isEqualTo(harness.state.getRoot());
    assertThat(executed.header().getResultsRoot())
        .isEqualTo(MessageDigests.buildResultsTree(executed.results()).getRoot());
    assertThat(executed.results().get(1)).isEqualTo(executed.results().get(0));
    assertThat(harness.getCounter()).isEqualTo(1);
  }

  @Test
  void aDuplicateGetsTheStoredResultUntilTheRetentionEnds() {
    Request.Builder request = harness.createRequest("a").setRetentionMs(500);
    Result first = harness.executeRequest(request);
    harness.logTimeMs = request.getDeadlineMs() + 500;
    assertThat(harness.executeRequest(request)).isEqualTo(first);
    harness.logTimeMs++;
    assertThat(getStatus(request)).isEqualTo(RESULT_STATUS_DEADLINE_PASSED);
    assertThat(harness.getCounter()).isEqualTo(1);
    harness.logTimeMs += BatchState.PURGE_DELAY_MS;
    harness.executeBatch(List.of());
    assertThat(harness.state.getEntryCount()).isEqualTo(1);
  }

  @Test
  void aRetryWithALaterDeadlineCannotBeReplayedAfterTheFirstCopyExpires() {
    harness.executeRequest(harness.createRequest("a"));
    Request.Builder retry = harness.createRequest("a").setDeadlineMs(harness.logTimeMs + 9000);
    Result answer = harness.executeRequest(retry);
    assertThat(answer.getHeight()).isEqualTo(1);
    assertThat(answer.getRequestDigest()).isEqualTo(MessageDigests.hashRequest(retry.build()));
    harness.logTimeMs += 9000;
    assertThat(harness.executeRequest(retry)).isEqualTo(answer);
    assertThat(harness.getCounter()).isEqualTo(1);
  }

  @Test
  void aRequestIdBelongsToOneClientAndOnePayload() {
    harness.executeRequest(harness.createRequest("a"));
    assertThat(getStatus(harness.createRequest("a").clearPayload()))
        .isEqualTo(RESULT_STATUS_REQUEST_ID_REUSED);
    harness.executeRequest(harness.createRequest("a").setClient(2));
    assertThat(harness.getCounter()).isEqualTo(2);
  }

  @Test
  void deadlinesAreAcceptedFromTheLogTimeToTheLifetime() {
    long nowMs = harness.logTimeMs;
    long latestMs = nowMs + harness.cluster.getGenesis().getParameters().getMaxRequestLifetimeMs();
    Map.of(
            Long.MIN_VALUE,
            RESULT_STATUS_DEADLINE_PASSED,
            nowMs - 1,
            RESULT_STATUS_DEADLINE_PASSED,
            nowMs,
            RESULT_STATUS_EXECUTED,
            latestMs,
            RESULT_STATUS_EXECUTED,
            latestMs + 1,
            RESULT_STATUS_DEADLINE_TOO_FAR,
            Long.MAX_VALUE,
            RESULT_STATUS_DEADLINE_TOO_FAR)
        .forEach(
            (deadlineMs, expected) ->
                assertThat(
                        getStatus(
                            harness.createRequest("r" + deadlineMs).setDeadlineMs(deadlineMs)))
                    .isEqualTo(expected));
  }

  @Test
  void malformedRequestsAreNotAuthenticAndLeaveNoEntry() {
    for (Request.Builder request :
        List.of(
            harness.createRequest(""),
            harness.createRequest("x".repeat(Limits.MAX_REQUEST_ID_BYTES + 1)),
            harness.createRequest("a").setObject(1),
            harness.createRequest("a").setClient(4),
            harness.createRequest("a").setClient(-1),
            harness.createRequest("a").setRetentionMs(-1),
            harness.createRequest("a").setRetentionMs(Limits.MAX_RETENTION_MS + 1),
            harness
                .createRequest("a")
                .setPayload(ByteString.copyFrom(new byte[Limits.MAX_REQUEST_PAYLOAD_BYTES + 1])))) {
      assertThat(getStatus(request)).isEqualTo(RESULT_STATUS_NOT_AUTHENTIC);
    }
    assertThat(harness.state.getEntryCount()).isZero();
  }

  @Test
  void theCheckOnArrivalIsReusedOnlyForTheSameKeyAndSignature() throws InvalidMessageException {
    SignedRequest request = harness.cluster.signRequest(harness.createRequest("a").build());
    harness.authenticator.verifyRequest(request, 0, harness.clients);
    assertThat(getStatus(request)).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(harness.cluster.getIdentity().getVerificationCount()).isEqualTo(1);

    SignedRequest forged =
        request.toBuilder().setSignature(ByteString.copyFrom(new byte[64])).build();
    assertThat(getStatus(forged)).isEqualTo(RESULT_STATUS_NOT_AUTHENTIC);
    overrideClient(harness.cluster.getGenesis().getClients(2).toBuilder().setId(1));
    assertThat(getStatus(request)).isEqualTo(RESULT_STATUS_NOT_AUTHENTIC);
    overrideClient(harness.cluster.getGenesis().getClients(1).toBuilder().setRevoked(true));
    assertThat(getStatus(request)).isEqualTo(RESULT_STATUS_NOT_AUTHENTIC);
  }

  @Test
  void theServiceSeesTheCallerOfTheConfigurationInForce() {
    overrideClient(
        harness.cluster.getGenesis().getClients(1).toBuilder()
            .clearRoles()
            .addRoles(Role.ROLE_DISPENSE));
    harness.script =
        (context, _) ->
            List.of(
                    context.getCallerId(),
                    context.hasRole("dispense"),
                    context.hasRole("register"),
                    context.getObjectCount())
                .toString()
                .getBytes(UTF_8);
    assertThat(harness.executeRequest(harness.createRequest("a")).getPayload().toStringUtf8())
        .isEqualTo("[1, true, false, 2]");
  }

  @Test
  void aBatchThatIsLargerThanItsEntrySaysExecutesAsEmpty() {
    ExecutorHarness object = new ExecutorHarness();
    object.script =
        (context, _) ->
            ExecutorHarness.incrementCounter(context, "counter".getBytes(StandardCharsets.UTF_8));
    List<SignedRequest> requests =
        List.of(
            object.cluster.signRequest(
                object.createRequest("a").setPayload(ByteString.copyFrom(new byte[1024])).build()));
    object.batchKib = 1;
    assertThat(object.executeBatch(requests).results()).isEmpty();
    assertThat(object.getCounter()).isZero();
    object.batchKib = 2;
    assertThat(object.executeBatch(requests).results()).hasSize(1);
    assertThat(object.getCounter()).isOne();
  }
}
