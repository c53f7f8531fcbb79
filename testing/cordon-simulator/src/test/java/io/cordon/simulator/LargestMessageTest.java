package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.sun.management.ThreadMXBean;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.SignedGap;
import io.cordon.simulator.checks.ChannelSchemas;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one frame of a compromised member and validator costs a correct host of its groups. */
class LargestMessageTest {
  private static final int RECEIVER = 0;
  private static final int SENDER = 1;
  private static final int OBJECT_COUNT = 12;

  /** A demand has at most 16 reservations and a gap, and a frame 64 demands. */
  private static final long MAX_VERIFICATIONS = 64 * 17;

  private static final long MAX_ALLOCATED_BYTES_PER_FRAME_BYTE = 24;
  private static final long MAX_FIXED_ALLOCATED_BYTES = 16 << 20;
  private static final long MAX_RETAINED_BYTES = 24 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final RequestCostTest.CountingScheme scheme = new RequestCostTest.CountingScheme();
  private Simulation simulation;
  private SimulatedCluster cluster;

  @BeforeEach
  void createCluster() {
    CoreLogging.disableLogging();
    simulation =
        new Simulation(
            new Scenario(
                /* seed= */ 1,
                TestCluster.newBuilder()
                    .setDomains(4, 1)
                    .setObjects(OBJECT_COUNT, 4)
                    .setScheme(scheme)
                    .build(),
                /* requestsPerSecond= */ 50,
                /* faultKinds= */ List.of(),
                /* faultPhaseMs= */ 0,
                /* meanFaultGapMs= */ 0,
                /* compromisedDomains= */ List.of(),
                /* behaviors= */ List.of(),
                /* outage= */ false),
            TraceOptions.SILENT);
    cluster = simulation.cluster;
  }

  @Test
  void largestMessageOfEachKindHasBoundedWorkAndRetainedMemory() {
    runAttack(
        () -> {
          for (Channel channel : Channel.values()) {
            if (!channel.isDomainLocal()) {
              sendLargestMessages(channel);
            }
          }
        });
  }

  @Test
  void gapWithAHugeSignatureIsNotRetained() {
    runAttack(
        () -> {
          for (int object = 0; object < OBJECT_COUNT; object++) {
            SignedGap gap = createGap(object, 4_000_000);
            sendFrame(
                Channel.PROBE,
                "a gap",
                ProbeMessage.newBuilder()
                    .addRequests(ProbeRequest.newBuilder().setShard(object).setGap(gap))
                    .build()
                    .toByteString());
          }
        });
  }

  @Test
  void frameFullOfDemandsIsNotVerified() {
    runAttack(
        () -> {
          Demand demand = Demand.newBuilder().setGap(createGap(0, 64)).build();
          ProbeMessage.Builder message = ProbeMessage.newBuilder();
          LongStream.range(0, 20_000).forEach(_ -> message.addDemands(demand));
          sendFrame(Channel.PROBE, "demands", message.build().toByteString());
        });
  }

  private void runAttack(Runnable attack) {
    RunResult result =
        simulation.runScenario(
            () -> {
              cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(50);
              simulation.runForMs(1_000);
              long startBytes = measureLiveBytes();

              attack.run();

              assertThat(measureLiveBytes() - startBytes)
                  .as("retained bytes")
                  .isLessThan(MAX_RETAINED_BYTES);
              int certifiedCount = simulation.workload.getCertifiedCount();
              simulation.runForMs(1_000);
              assertThat(simulation.workload.getCertifiedCount())
                  .isGreaterThan(certifiedCount + 25);
            });
    assertThat(result.failure()).isNull();
  }

  private void sendLargestMessages(Channel channel) {
    Descriptor type = ChannelSchemas.getType(channel);
    int maxBytes =
        channel == Channel.CLIENT ? Limits.MAX_CLIENT_MESSAGE_BYTES : channel.getMaxMessageBytes();
    for (FieldDescriptor field : type.getFields()) {
      int object = field.getIndex() % OBJECT_COUNT;
      ByteString frame =
          new LargestMessages(object, findSender(object)).createMessage(field, maxBytes);
      assertThat(frame.size()).as("size of %s", field).isLessThanOrEqualTo(maxBytes);
      assertThatCode(() -> MessageBounds.getBounds(type).checkEncoding(frame))
          .as("bounds of %s", field)
          .doesNotThrowAnyException();
      sendFrame(channel, field.getFullName(), frame);
    }
  }

  private void sendFrame(Channel channel, String description, ByteString frame) {
    Node node = getNode();
    Runnable delivery =
        channel == Channel.CLIENT
            ? () ->
                node.onClientMessage(
                    cluster.getNetwork().connectClient(RECEIVER, _ -> {}, () -> {}), frame)
            : () -> node.onPeerMessage(SENDER, channel, frame);
    scheme.countsByPurpose.clear();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();

    cluster.getHost(RECEIVER).getEnvironment().runEvent(delivery);
    simulation.runForMs(1);

    assertThat(scheme.countsByPurpose.values().stream().mapToLong(count -> count).sum())
        .as("verifications for %s on %s", description, channel)
        .isLessThanOrEqualTo(MAX_VERIFICATIONS);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("allocated bytes for %s on %s", description, channel)
        .isLessThan(MAX_FIXED_ALLOCATED_BYTES + MAX_ALLOCATED_BYTES_PER_FRAME_BYTE * frame.size());
  }

  private SignedGap createGap(int object, int signatureBytes) {
    return SignedGap.newBuilder()
        .setGap(Gap.newBuilder().setReplicaId(findSender(object).getReplicaId()).addHeights(1))
        .setSignature(ByteString.copyFrom(new byte[signatureBytes]))
        .build();
  }

  private Member findSender(int object) {
    return getNode().getClusterState().getGroup(object).getView().getMembersList().stream()
        .filter(member -> member.getHost() == SENDER)
        .findFirst()
        .orElseThrow();
  }

  private Node getNode() {
    return cluster.getHost(RECEIVER).getHandler(Node.class);
  }

  /** Only every fourth full collection of the serial collector leaves no dead space. */
  private static long measureLiveBytes() {
    return LongStream.range(0, 4).map(_ -> collectGarbage()).min().orElseThrow();
  }

  /** The current usage would also count a new allocation buffer, which can have over 10 MB. */
  private static long collectGarbage() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
