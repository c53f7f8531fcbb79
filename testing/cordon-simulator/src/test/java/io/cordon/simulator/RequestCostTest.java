package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.FakeSignatureScheme;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One copyset of the reference deployment without faults: 21 objects on 20 of 40 domains. On one
 * machine bytes and messages are nearly free, so only counts show what a request costs at scale.
 */
class RequestCostTest {
  private static final int DOMAIN_COUNT = 40;
  private static final int COPY_COUNT = 20;
  private static final int OBJECT_COUNT = 21;
  private static final int ROUND_MS = 50;

  private final Map<Channel, Long> bytesByChannel = new EnumMap<>(Channel.class);
  private long replicaFrameCount;
  private long voteRecordCount;

  @Test
  void aRequestNeedsNoProofAndBoundedBytesFramesVotesAndVerifications() {
    CoreLogging.disableLogging();
    CountingScheme scheme = new CountingScheme();
    Scenario scenario = createScenario(createCopyset(scheme));
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    simulation.workload.usesOneClient = true;
    AtomicInteger warmUpCount = new AtomicInteger();

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(1_500);
              warmUpCount.set(simulation.workload.getCompletions().size());
              scheme.countsByPurpose.clear();
              simulation
                  .cluster
                  .getNetwork()
                  .addFilter((_, _, channel, message) -> countFrame(channel, message));
              simulation.runForMs(2_000);
            });

    assertThat(result.failure()).isNull();
    List<Workload.Completion> completions =
        simulation.workload.getCompletions().stream().skip(warmUpCount.get()).toList();
    double requestCount = completions.size();
    assertThat(completions)
        .hasSizeGreaterThan(2_500)
        .allMatch(
            request ->
                request.certified() && request.endTimeMs() - request.sendTimeMs() < 8 * ROUND_MS);
    assertThat(bytesByChannel)
        .doesNotContainKeys(Channel.ENDORSEMENT, Channel.PROBE, Channel.TRANSFER);
    assertThat(bytesByChannel.get(Channel.REPLICA) / requestCount)
        .as("bytes between replicas")
        .isLessThan(7_000);
    assertThat(replicaFrameCount / requestCount).as("frames between replicas").isLessThan(4.5);
    assertThat(voteRecordCount / requestCount).as("votes and bundles").isLessThan(2.5);
    assertThat(scheme.countsByPurpose.get(Purpose.REQUEST) / requestCount)
        .as("verifications of requests")
        .isBetween(0.9, 1.3);
    assertThat(scheme.countsByPurpose.get(Purpose.RESULT_HEADER) / requestCount)
        .as("verifications of headers")
        .isLessThan(2.5);
  }

  @Test
  void thirteenCrashedDomainsCauseFewStorageVotesForEachBatch() {
    CoreLogging.disableLogging();
    Simulation simulation =
        new Simulation(createScenario(createCopyset(new CountingScheme())), TraceOptions.SILENT);
    Map<ByteString, Integer> countsByBatch = new HashMap<>();

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(100);
              simulation.runForMs(1_000);
              simulation
                  .cluster
                  .getNetwork()
                  .addFilter(
                      (_, _, channel, message) -> {
                        if (channel == Channel.SUBMISSION) {
                          Messages.parseTrusted(Payload.parser(), message).getVotesList().stream()
                              .filter(vote -> Endorsements.isEndorserId(vote.getReplicaId()))
                              .forEach(
                                  vote ->
                                      countsByBatch.merge(vote.getBatchDigest(), 1, Integer::sum));
                        }
                        return true;
                      });
              // Seven learners, which leaves two domains missing, and six possible endorsers.
              simulation.cluster.getHosts().subList(13, 26).forEach(SimulatedHost::crash);
              simulation.runForMs(3_000);
            });

    assertThat(result.failure()).isNull();
    assertThat(simulation.workload.getCertifiedCount()).isGreaterThan(330);
    assertThat(countsByBatch).hasSizeGreaterThan(100);
    assertThat(countsByBatch.values().stream().mapToInt(count -> count).average().orElseThrow())
        .isBetween(2.0, 5.0);
  }

  /** Without shared grants, each key would cost a verification on each host. */
  @Test
  void aColdSessionCostsEachKeyAboutOneVerificationInEachDomain() {
    CoreLogging.disableLogging();
    int domainCount = 7;
    int keyCount = 2_000;
    CountingScheme scheme = new CountingScheme();
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(domainCount, 7)
            .setObjects(28, 7)
            .setClientCount(keyCount)
            .setScheme(scheme)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(ROUND_MS).build())
            .build();
    Simulation simulation = new Simulation(createScenario(cluster), TraceOptions.SILENT);
    simulation.workload.usesOneClient = true;

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(500);
              simulation.runForMs(15_000);
            });

    assertThat(result.failure()).isNull();
    int requestCount = simulation.workload.getCertifiedCount();
    assertThat(requestCount).isGreaterThan(4 * keyCount);
    assertThat(
            (scheme.countsByPurpose.get(Purpose.REQUEST) - requestCount)
                / (double) (keyCount * domainCount))
        .as("further verifications for each key and domain")
        .isBetween(0.8, 1.2);
  }

  /** A validator makes one record of a submission's votes for one bundle. */
  private boolean countFrame(Channel channel, ByteString message) {
    bytesByChannel.merge(channel, (long) message.size(), Long::sum);
    replicaFrameCount += channel == Channel.REPLICA ? 1 : 0;
    if (channel == Channel.SUBMISSION) {
      Payload payload = Messages.parseTrusted(Payload.parser(), message);
      voteRecordCount +=
          payload.getBundlesCount()
              + payload.getVotesList().stream()
                  .map(
                      vote ->
                          vote.getBundleDigest().isEmpty()
                              ? vote.getBatchDigest()
                              : vote.getBundleDigest())
                  .distinct()
                  .count();
    }
    return true;
  }

  private static TestCluster createCopyset(SignatureScheme scheme) {
    List<Integer> domains = IntStream.range(0, COPY_COUNT).boxed().toList();
    return TestCluster.newBuilder()
        .setDomains(DOMAIN_COUNT, 1)
        .setObjects(OBJECT_COUNT, 7)
        .setScheme(scheme)
        .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(ROUND_MS).build())
        .customizeGenesis(
            genesis ->
                genesis
                    .getObjectsBuilderList()
                    .forEach(object -> object.addAllPinnedDomains(domains)))
        .build();
  }

  private static Scenario createScenario(TestCluster cluster) {
    return new Scenario(
        /* seed= */ 1,
        cluster,
        /* requestsPerSecond= */ 1_400,
        /* faultKinds= */ List.of(),
        /* faultPhaseMs= */ 0,
        /* meanFaultGapMs= */ 0,
        /* compromisedDomains= */ List.of(),
        /* behaviors= */ List.of(),
        /* outage= */ false);
  }

  static final class CountingScheme implements SignatureScheme {
    final Map<Purpose, Long> countsByPurpose = new EnumMap<>(Purpose.class);

    @Override
    public UnaryOperator<byte[]> createSigningFunction(ByteString privateKey) {
      return new FakeSignatureScheme().createSigningFunction(privateKey);
    }

    @Override
    public boolean verifySignature(ByteString publicKey, byte[] message, ByteString signature) {
      String text = new String(message, StandardCharsets.ISO_8859_1);
      String tag = text.substring(0, text.indexOf(0));
      // The simulator's own checkers verify each request once more.
      if (StackWalker.getInstance()
          .walk(
              frames ->
                  frames.noneMatch(frame -> frame.getClassName().contains(".simulator.checks.")))) {
        countsByPurpose.merge(
            Purpose.valueOf(tag.substring(tag.lastIndexOf('/') + 1).toUpperCase(Locale.ROOT)),
            1L,
            Long::sum);
      }
      return new FakeSignatureScheme().verifySignature(publicKey, message, signature);
    }

    @Override
    public ByteString derivePublicKey(ByteString privateKey) {
      return new FakeSignatureScheme().derivePublicKey(privateKey);
    }
  }
}
