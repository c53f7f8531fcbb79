package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Batches;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.probe.Reservations;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.MissingHeaders;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import io.cordon.replica.proto.SignedReservation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven members on hosts 0 to 6, and a witness on each of the ten hosts. */
class ProbeTest {
  /** The witness on an accused member's own host always gets its answers. */
  private static final int OTHER_WITNESS_COUNT = 9;

  private final ReplicaHarness harness = new ReplicaHarness(7);

  @BeforeEach
  void activateLatestProtocol() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void witnessesRelayForMembersThatIgnoreTheProposerAndDoNotComplain(int hostileCount) {
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, _) ->
                channel != Channel.REPLICA || Math.max(from, to) < 7 - hostileCount);

    assertThat(harness.runLoad(0, 6_000)).isEqualTo(300);

    assertThat(LongStream.range(0, 300).map(harness::getLatencyMs).max().orElseThrow())
        .isLessThan(2_000);
    assertNoComplaint(0, 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersThatWithholdVotesOrHeadersFromEveryoneGetComplaints(boolean withholdsVotes) {
    for (int host = 4; host < 7; host++) {
      harness.blockChannel(host, Channel.REPLICA);
      harness.blockChannel(host, Channel.PROBE);
    }
    harness.log.filter =
        (host, payload) -> !withholdsVotes || host < 4 || payload.getVotesCount() == 0;

    // Stall 0.25 s, rotation 0.5 s, polls 0.2 s, bucket 3 s, and 0.5 s of allowance for each of two
    // batch lifetimes.
    sendLoad(5_000);

    IntStream.range(4, 7)
        .forEach(
            host -> assertThat(countComplainers(host)).isGreaterThanOrEqualTo(OTHER_WITNESS_COUNT));
    assertNoComplaint(0, 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 1})
  void aHeaderOfAViewBeforeARestartAnswersOnlyForAHeightBeforeIt(long renumberedHeight) {
    IntStream.range(4, 7).forEach(host -> harness.blockChannel(host, Channel.REPLICA));
    harness.log.restartView = 1;
    harness.group.renumberedHeight = renumberedHeight;

    sendLoad(6_000);

    assertThat(countComplainers(6) > 0).isEqualTo(renumberedHeight == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aHeaderOfAViewThatTheShardNeverHadIsNoAnswer(long view) {
    IntStream.range(4, 7).forEach(host -> harness.blockChannel(host, Channel.REPLICA));
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) ->
                from < 4 || channel != Channel.PROBE || !tryResendWithView(from, to, frame, view));

    sendLoad(6_000);

    assertThat(countComplainers(6) > 0).isEqualTo(view == 1);
  }

  /** Returns false if every header in {@code frame} has {@code view} already. */
  private boolean tryResendWithView(int sender, int receiver, ByteString frame, long view) {
    ProbeMessage original = Messages.parseTrusted(ProbeMessage.parser(), frame);
    ProbeMessage.Builder message = original.toBuilder();
    for (Answer.Builder answer : message.getAnswersBuilderList()) {
      for (int index = 0; index < answer.getHeadersCount(); index++) {
        ResultHeader header = answer.getHeaders(index).getHeader();
        if (header.getView() != view) {
          answer.setHeaders(
              index, harness.signHeader(sender, header.toBuilder().setView(view).build()));
        }
      }
    }
    boolean changed = !message.build().equals(original);
    if (changed) {
      harness.sendMessage(sender, receiver, Channel.PROBE, message.build());
    }
    return changed;
  }

  @Test
  void aBatchIsProposedAgainOnceItsHeadersCannotBeDemanded() {
    AtomicBoolean withholding = new AtomicBoolean(true);
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, _, channel, _) ->
                !withholding.get()
                    || from < 4
                    || from > 6
                    || (channel != Channel.REPLICA && channel != Channel.PROBE));
    harness.sendIncrement(0);
    harness.cluster.runForMs(100);
    long callId = harness.sendIncrement(0);
    for (int elapsedMs = 0;
        harness.group.answerQuery(ShardQuery.getDefaultInstance()).getOldestListedHeight() <= 2;
        elapsedMs += 100) {
      assertThat(elapsedMs).isLessThan(8_000);
      sendLoad(100);
    }
    harness.cluster.runForMs(5_000);
    assertThat(harness.hasReply(callId)).isFalse();

    withholding.set(false);

    harness.waitForReceipt(callId);
  }

  @Test
  void timelyRelaysOfManyShardsLoadOtherWitnessesLikeThoseOfOne() {
    assertThat(countRemoteRequests(8)).isLessThan(2 * countRemoteRequests(1));
  }

  @Test
  void repeatedPausesThatBlockTheGroupCauseNoComplaint() {
    for (int i = 0; i < 4; i++) {
      IntStream.range(4, 7).forEach(host -> harness.getHost(host).pause());
      sendLoad(2_000);
      IntStream.range(4, 7).forEach(host -> harness.getHost(host).resume());
      sendLoad(5_000);
    }

    assertThat(harness.getMetric(9, "witness_late_polls")).isPositive();
    assertNoComplaint(0, 7);
  }

  @Test
  void membersThatDeliverEverythingLateGetOnlySlowComplaints() {
    IntStream.range(4, 7)
        .forEach(
            host -> harness.getHost(host).getLogStorage().setSyncLatency(Latency.ofMs(700, 700)));
    sendLoad(12_000);

    for (int host = 4; host < 7; host++) {
      assertThat(countComplainers(host)).isZero();
      assertThat(countComplainers(host, /* slow= */ true))
          .isGreaterThanOrEqualTo(OTHER_WITNESS_COUNT);
    }
  }

  /** Each witness first gets one such header, as it does if its feed lags at a view change. */
  @Test
  void aHeaderOfTheNextViewDoesNotTurnSlowComplaintsIntoFullOnes() {
    Set<List<Integer>> alteredLinks = new HashSet<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              List<Integer> link = List.of(from, to);
              if (from >= 4
                  && channel == Channel.PROBE
                  && !alteredLinks.contains(link)
                  && tryResendWithView(from, to, frame, /* view= */ 1)) {
                alteredLinks.add(link);
              }
              return true;
            });

    membersThatDeliverEverythingLateGetOnlySlowComplaints();

    assertThat(alteredLinks).isNotEmpty();
  }

  @Test
  void aMemberThatReportsNoCheckpointGetsComplaints() {
    harness.log.filter = (host, _) -> host != 6;

    harness.incrementCounter(0);

    harness.waitUntil(() -> countComplainers(6) >= OTHER_WITNESS_COUNT, 11_000);
    assertNoComplaint(0, 6);
  }

  @Test
  void votersThatWithholdABatchGetComplaintsAndTheirVictimDoesNot() {
    withholdBatchesFromLastTwoMembers();

    harness.incrementCounter(0);
    harness.cluster.runForMs(15_000);

    IntStream.range(0, 5)
        .forEach(
            host -> assertThat(countComplainers(host)).isGreaterThanOrEqualTo(OTHER_WITNESS_COUNT));
    assertNoComplaint(5, 7);
  }

  @Test
  void aRestartedMemberThatVotersStarveNeitherVotesNorGetsComplaints() {
    withholdBatchesFromLastTwoMembers();
    harness.incrementCounter(0);
    harness.getHost(5).restart();
    harness.getHost(6).restart();
    harness.log.filter = (host, payload) -> host != 4 || payload.getVotesCount() == 0;

    sendLoad(15_000);

    assertThat(harness.countVotes(5) + harness.countVotes(6)).isZero();
    assertThat(countComplainers(4)).isGreaterThanOrEqualTo(OTHER_WITNESS_COUNT);
    assertNoComplaint(5, 7);
  }

  @Test
  void aRestartedMemberWhoseFirstUpdateIsOldDoesNotVoteOnDemand() {
    withholdBatchesFromLastTwoMembers();
    harness.getHost(6).restart();
    harness.getHost(6).pause();
    harness.incrementCounter(0);
    harness.cluster.runForMs(2_500);
    harness.getHost(6).resume();
    harness.log.filter = (host, payload) -> host != 4 || payload.getVotesCount() == 0;

    sendLoad(5_000);

    assertThat(harness.getStatus(6).getExecutedHeight()).isZero();
    assertThat(harness.countVotes(5)).as("votes of the member that did not restart").isPositive();
    assertThat(harness.countVotes(6)).isZero();
  }

  @Test
  void aMemberThatDiscardsTheBatchesOfWitnessesGetsComplaints() {
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, to, channel, frame) ->
                to != 6
                    || (channel == Channel.PROBE
                        && !hasBatches(Messages.parseTrusted(ProbeMessage.parser(), frame))));

    harness.incrementCounter(0);

    harness.waitUntil(() -> countComplainers(6) >= OTHER_WITNESS_COUNT, 15_000);
  }

  @Test
  void aMemberThatOnlyWitnessesSupplyGetsNoComplaint() {
    harness
        .cluster
        .getNetwork()
        .addFilter((_, to, channel, _) -> to != 6 || channel == Channel.PROBE);

    for (int i = 0; i < 100; i++) {
      sendLoad(150);
      sendRequest(
          9,
          ProbeRequest.newBuilder()
              .addMissingHeaders(
                  MissingHeaders.newBuilder()
                      .setReplicaId(harness.group.findMember(6).getReplicaId())
                      .addHeights(harness.group.entries.size())));
    }

    assertThat(harness.getMetric(6, "replica_fetched_batches")).isGreaterThan(200);
    assertNoComplaint(0, 7);
  }

  @Test
  void aRestartedMemberSignsItsSnapshotHeightForAWitness() {
    while (harness.getMetric(3, "replica_snapshots") == 0) {
      harness.incrementCounter(0);
    }
    harness.cluster.runForMs(200);
    harness.getHost(3).crash();
    harness.getHost(3).restart();
    long height = harness.group.checkpoints.get(harness.group.checkpoints.size() - 3).getHeight();
    List<Answer> answers = recordAnswers();

    sendRequest(
        9,
        ProbeRequest.newBuilder()
            .addMissingHeaders(
                MissingHeaders.newBuilder()
                    .setReplicaId(harness.group.findMember(3).getReplicaId())
                    .addHeights(height)
                    .addHeights(height + 10_000)));
    harness.cluster.runForMs(5_000);

    assertThat(answers)
        .singleElement()
        .matches(answer -> answer.getHeaders(0).getHeader().getHeight() == height);
    assertNoComplaint(0, 7);
  }

  @Test
  void aForgedRequestWaivesTheVote() {
    SignedRequest forged =
        harness.createRequest(0, 0, "").toBuilder()
            .setSignature(ByteString.copyFrom(new byte[64]))
            .build();
    List<Answer> answers = recordAnswers();

    probeBatch(9, forged);
    harness.cluster.runForMs(2_000);

    assertThat(answers)
        .hasSize(6)
        .allMatch(answer -> answer.getVoteExemptions(0).hasRequestIndex());
    assertThat(harness.getMetric(9, "witness_late_polls")).isZero();
  }

  @Test
  void overlappingReservationsGetOneVoteAndWaiveTheOther() {
    List<Answer> answers = recordAnswers();

    probeBatch(8, harness.createRequest(0, 0, "first"));
    harness.cluster.runForMs(300);
    probeBatch(9, harness.createRequest(0, 0, "second"));
    harness.cluster.runForMs(2_000);

    assertThat(harness.countVotes(1)).isOne();
    assertThat(answers).hasSize(6).allMatch(answer -> answer.getVoteExemptions(0).hasOverlapping());
    assertThat(harness.getMetric(9, "witness_late_polls")).isZero();
  }

  /** Member 0 votes for a batch of {@code request}, and shows it to {@code witness} alone. */
  private void probeBatch(int witness, SignedRequest request) {
    long replicaId = harness.group.findMember(0).getReplicaId();
    Batch batch =
        Batch.newBuilder()
            .setProposerReplicaId(replicaId)
            .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + 5_000)
            .addRequests(request)
            .build();
    ByteString digest = MessageDigests.hashBatch(batch);
    harness.group.applyVote(Batches.createVote(batch, digest).setReplicaId(replicaId).build());
    Reservation reservation = Reservations.createReservation(batch, digest, /* firstRound= */ 5);
    ByteString signature =
        harness
            .testCluster
            .createHostSigner(0)
            .signDigest(
                Purpose.PROBE_RESERVATION,
                Digests.computeDigest(Purpose.PROBE_RESERVATION, reservation));
    sendRequest(
        witness,
        ProbeRequest.newBuilder()
            .addBatches(
                ProbedBatch.newBuilder()
                    .setBatch(batch)
                    .setReservation(
                        SignedReservation.newBuilder()
                            .setReservation(reservation)
                            .setSignature(signature))));
  }

  private void sendRequest(int witness, ProbeRequest.Builder request) {
    harness.sendMessage(
        0, witness, Channel.PROBE, ProbeMessage.newBuilder().addRequests(request).build());
  }

  private List<Answer> recordAnswers() {
    List<Answer> answers = new ArrayList<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) -> {
              if (channel == Channel.PROBE) {
                answers.addAll(
                    Messages.parseTrusted(ProbeMessage.parser(), frame).getAnswersList());
              }
              return true;
            });
    return answers;
  }

  private void sendLoad(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(50);
    }
  }

  private long countComplainers(int host) {
    return countComplainers(host, /* slow= */ false);
  }

  private long countComplainers(int host, boolean slow) {
    return harness.log.countComplainers(
        new Complaint(harness.group.findMember(host).getReplicaId(), slow));
  }

  private void assertNoComplaint(int firstHost, int endHost) {
    IntStream.range(firstHost, endHost)
        .forEach(
            host ->
                assertThat(countComplainers(host) + countComplainers(host, /* slow= */ true))
                    .as("host %d", host)
                    .isZero());
  }

  /** Three members of each shard answer only witnesses. */
  private static int countRemoteRequests(int shardCount) {
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(7).setObjects(shardCount, 7),
            _ -> InitialStateSource.NONE,
            1);
    AtomicInteger requestCount = new AtomicInteger();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (channel == Channel.PROBE && from != to) {
                requestCount.addAndGet(
                    Messages.parseTrusted(ProbeMessage.parser(), frame).getRequestsCount());
              }
              return channel != Channel.REPLICA || Math.max(from, to) < 4;
            });
    List<Long> callIds = new ArrayList<>();
    for (int step = 0; step < 15; step++) {
      for (int shard = 0; shard < shardCount; shard++) {
        callIds.add(harness.sendRequest(0, harness.createRequest(0, shard, "")));
      }
      harness.cluster.runForMs(200);
    }
    callIds.forEach(callId -> assertThat(harness.waitForReply(callId).hasReceipt()).isTrue());
    return requestCount.get();
  }

  private static boolean hasBatches(ProbeMessage message) {
    return message.getRelayedBatchesCount() + message.getAnswersCount() > 0;
  }

  private void withholdBatchesFromLastTwoMembers() {
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) ->
                from > 4
                    || (channel == Channel.PROBE
                        ? Messages.parseTrusted(ProbeMessage.parser(), frame).getAnswersCount() == 0
                        : to < 5));
  }
}
