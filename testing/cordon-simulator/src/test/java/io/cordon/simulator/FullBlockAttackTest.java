package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.ForwardingLogApplication;
import io.cordon.consensus.LogApplication;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Three members of seven block one object, and fill their blocks with owed headers of another. */
class FullBlockAttackTest {
  private static final List<Integer> HOSTILE_DOMAINS = List.of(1, 2, 3);
  private static final int FILLER_OBJECT = 1;
  private static final int ROUND_INTERVAL_MS = 65;

  @Test
  void fullBlocksDoNotDelayTheSubstitutesUntilRequestsTimeOut() {
    CoreLogging.disableLogging();
    Scenario scenario = createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    simulation.addBehavior(HeaderFiller::new);

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(1_000);
              HOSTILE_DOMAINS.forEach(simulation::compromiseDomain);
              simulation.runForMs(9_000);
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts()).containsEntry("requests_failed", 0L);
    long maxLatencyMs =
        simulation.workload.getCompletions().stream()
            .mapToLong(completion -> completion.endTimeMs() - completion.sendTimeMs())
            .max()
            .orElseThrow();
    assertThat(maxLatencyMs).as("latency that shows full blocks").isGreaterThan(4_000);
  }

  private static Scenario createScenario() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(40, 1)
            .setObjects(2, 7)
            .setPlacementSeed(1)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder()
                    .setRoundIntervalMs(ROUND_INTERVAL_MS)
                    .setIdleRoundIntervalMs(ROUND_INTERVAL_MS)
                    .build())
            .customizeGenesis(
                genesis ->
                    genesis
                        .getObjectsBuilderList()
                        .forEach(object -> object.addAllPinnedDomains(HOSTILE_DOMAINS)))
            .build();
    return new Scenario(
        /* seed= */ 1,
        cluster,
        /* requestsPerSecond= */ 20,
        /* faultKinds= */ List.of(),
        /* faultPhaseMs= */ 0,
        /* meanFaultGapMs= */ 0,
        HOSTILE_DOMAINS,
        /* behaviors= */ List.of(),
        /* outage= */ false);
  }

  /**
   * Each block is empty, or has headers of {@link #FILLER_OBJECT} and inline batches that demand
   * the next ones. The other object gets nothing from {@link #BLOCKING_DELAY_MS} on.
   */
  private static final class HeaderFiller implements Behavior {
    private static final long BLOCKING_DELAY_MS = 3_000;
    private static final long BLOCK_INTERVAL_MS = 300;
    private static final int INLINE_BATCHES_PER_BLOCK = 4;
    private static final int MAX_HEADERS_PER_BLOCK = 20;

    private final HostContext context;
    private final long blockingStartMs;
    private final TreeMap<Long, SignedHeader> headersByHeight = new TreeMap<>();
    private Node node;
    private SignedRequest request;
    private long postedHeight;
    private long nextBlockMs;

    HeaderFiller(HostContext context) {
      this.context = context;
      blockingStartMs = getNowMs() + BLOCKING_DELAY_MS;
    }

    @Override
    public void attachNode(Node innerNode) {
      node = innerNode;
    }

    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel == Channel.SUBMISSION) {
        for (SignedHeader signed :
            Messages.parseTrusted(Payload.parser(), message).getHeadersList()) {
          if (signed.getHeader().getObject() == FILLER_OBJECT
              && signed.getHeader().getHeight() > postedHeight) {
            headersByHeight.put(signed.getHeader().getHeight(), signed);
          }
        }
      }
      if (!isBlocking() || (channel != Channel.REPLICA && channel != Channel.SUBMISSION)) {
        next.acceptMessage(host, channel, message);
      }
    }

    @Override
    public void receiveFromPeer(
        int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel == Channel.REPLICA) {
        Messages.parseTrusted(ReplicaMessage.parser(), message).getBatchesList().stream()
            .filter(batch -> batch.getObject() == FILLER_OBJECT)
            .forEach(batch -> request = batch.getRequests(0));
      }
      next.acceptMessage(host, channel, message);
    }

    @Override
    public void receiveFromClient(
        ClientConnection connection, ByteString message, Consumer<ByteString> next) {
      if (!isBlocking()) {
        next.accept(message);
      }
    }

    @Override
    public LogApplication wrapApplication(LogApplication application) {
      return new ForwardingLogApplication(application) {
        @Override
        public boolean hasPayload() {
          return isBlocking() || super.hasPayload();
        }

        @Override
        public ByteString takePayload(int regularBytes, int extensionBytes) {
          return isBlocking()
              ? createPayload().toByteString()
              : super.takePayload(regularBytes, extensionBytes);
        }
      };
    }

    private Payload createPayload() {
      Payload.Builder payload = Payload.newBuilder();
      Member self =
          Views.findByHost(
              node.getClusterState().getGroup(FILLER_OBJECT).getView().getMembersList(),
              context.host());
      if (getNowMs() < nextBlockMs || self == null) {
        return payload.build();
      }
      nextBlockMs = getNowMs() + BLOCK_INTERVAL_MS;
      while (payload.getHeadersCount() < MAX_HEADERS_PER_BLOCK
          && headersByHeight.pollFirstEntry() instanceof Map.Entry<Long, SignedHeader> entry) {
        postedHeight = entry.getKey();
        payload.addHeaders(entry.getValue());
      }
      long expiryMs =
          node.getClusterState().getLogTimeMs()
              + context.cluster().getParameters().getBatchLifetimeMs();
      for (int i = 0; request != null && i < INLINE_BATCHES_PER_BLOCK; i++) {
        payload.addInlineBatches(
            Batch.newBuilder()
                .setObject(FILLER_OBJECT)
                .setProposerReplicaId(self.getReplicaId())
                .setExpiryMs(expiryMs + i)
                .addRequests(request));
      }
      return payload.build();
    }

    private boolean isBlocking() {
      return getNowMs() >= blockingStartMs;
    }

    private long getNowMs() {
      return context.environment().getMonotonicTimeMs();
    }
  }
}
