package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.proto.FeedMessage;
import io.cordon.node.proto.FeedPage;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts 0 and 1 publish. Host 3 follows shard 0, which every odd commit changes. */
class FeedTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().setDomains(4, 4).setObjects(2, 4).build(), 7);
  private final List<FeedHost> standbys =
      List.of(cluster.getHost(0).start(FeedHost::new), cluster.getHost(1).start(FeedHost::new));
  private final FeedHost subscriber = cluster.getHost(3).start(FeedHost::new);
  private long commitIndex;

  @BeforeEach
  void electFirstStandby() {
    standbys.getFirst().publisher.startTerm(true);
    cluster.runForMs(500);
  }

  @Test
  void hostReceivesEveryUpdateOfItsShardsDespiteLoss() {
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withLoss(0.2));
    publishCommits(200);
    cluster.runForMs(3_000);
    assertThat(subscriber.heights).isEqualTo(listOddNumbersBelow(200));
    assertThat(subscriber.fullUpdateCount).isEqualTo(1);
  }

  @Test
  void successorContinuesWithoutGap() {
    publishCommits(20);
    cluster.getHost(0).pause();
    publishCommits(20);
    standbys.getLast().publisher.startTerm(true);
    cluster.runForMs(50);
    assertThat(subscriber.heights).isEqualTo(listOddNumbersBelow(40));
    assertThat(subscriber.feed.getValidatorHost()).hasValue(1);
    assertThat(subscriber.fullUpdateCount).isEqualTo(1);
  }

  @Test
  void hostBehindTheBacklogGetsFullUpdate() {
    cluster.getNetwork().partition(List.of(3));
    publishCommits(1_100);
    cluster.getNetwork().removePartitions();
    cluster.runForMs(1_000);
    assertThat(subscriber.fullUpdateCount).isEqualTo(2);
    assertThat(subscriber.clusterState.getCommitIndex()).isEqualTo(1_100);
  }

  @Test
  void hostLearnsTheLogTimeFromCommitsThatDirectlyFollowEmptyPages() {
    List<FeedPage> pages = subscriber.pages;
    for (int i = 0; i < 5; i++) {
      pages.clear();
      assertThat(cluster.runUntil(() -> pages.stream().anyMatch(FeedTest::isEmptyPage), 1_000))
          .isTrue();
      commitIndex++;
      standbys
          .getFirst()
          .publisher
          .publishUpdate(ClusterUpdate.newBuilder().setCommitIndex(commitIndex).build());
      cluster.runForMs(50);
    }

    assertThat(subscriber.clusterState.getCommitIndex()).isEqualTo(commitIndex);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void neitherTheValidatorsHostNorAnotherSubmitsAnExpiredVote(int host) {
    List<Vote> sentVotes = new ArrayList<>();
    cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) -> {
              if (channel == Channel.SUBMISSION) {
                sentVotes.addAll(Messages.parseTrusted(Payload.parser(), frame).getVotesList());
              }
              return channel != Channel.SUBMISSION;
            });
    ClusterUpdate update = ClusterUpdate.newBuilder().setCommitIndex(1).setLogTimeMs(1_000).build();
    standbys.getFirst().publisher.publishUpdate(update);
    cluster.runForMs(500);
    Vote expired = Vote.newBuilder().setExpiryMs(999).build();
    Vote valid = Vote.newBuilder().setExpiryMs(1_000).build();

    FeedSubscriber feed = cluster.getHost(host).getHandler(FeedHost.class).feed;
    feed.submitPayload(Payload.newBuilder().addVotes(expired).addVotes(valid).build());
    cluster.runForMs(500);

    assertThat(sentVotes).containsExactly(valid);
  }

  private void publishCommits(int count) {
    for (int i = 0; i < count; i++) {
      commitIndex++;
      OrderHead.Builder head =
          OrderHead.newBuilder().setShard(commitIndex % 2 == 1 ? 0 : 1).setHeight(commitIndex);
      ClusterUpdate update =
          ClusterUpdate.newBuilder()
              .setCommitIndex(commitIndex)
              .addGroups(GroupUpdate.newBuilder().setHead(head))
              .build();
      standbys.forEach(standby -> standby.publisher.publishUpdate(update));
      cluster.runForMs(10);
    }
  }

  private static boolean isEmptyPage(FeedPage page) {
    return page.getUpdatesCount() == 0;
  }

  private static List<Long> listOddNumbersBelow(long limit) {
    return LongStream.range(0, limit).filter(number -> number % 2 == 1).boxed().toList();
  }

  private final class FeedHost implements EventHandler, FeedSubscriber.Listener {
    final LocalClusterState clusterState;
    final FeedPublisher publisher;
    final FeedSubscriber feed;
    final List<Long> heights = new ArrayList<>();
    final List<FeedPage> pages = new ArrayList<>();
    int fullUpdateCount;

    FeedHost(HostContext context) {
      clusterState = new LocalClusterState(context.cluster());
      publisher =
          new FeedPublisher(
              context.environment(),
              () -> ClusterUpdate.newBuilder().setFull(true).setCommitIndex(commitIndex).build(),
              FeedPage::newBuilder);
      feed = new FeedSubscriber(context, clusterState, context.cluster()::getGenesisRoster, this);
    }

    @Override
    public void start() {
      feed.start();
    }

    @Override
    public void onPeerMessage(int host, Channel channel, ByteString bytes) {
      FeedMessage message = Messages.parseTrusted(FeedMessage.parser(), bytes);
      if (message.hasPage()) {
        pages.add(message.getPage());
        feed.onPage(host, message.getPage(), _ -> {});
      } else {
        publisher.onHeartbeat(host, message.getHeartbeat());
      }
    }

    @Override
    public void onUpdate(ClusterUpdate update) {
      fullUpdateCount += update.getFull() ? 1 : 0;
      update.getGroupsList().forEach(group -> heights.add(group.getHead().getHeight()));
    }

    @Override
    public List<Integer> getFollowedShards() {
      return List.of(0);
    }

    @Override
    public List<Integer> getSilentHosts() {
      return List.of();
    }

    @Override
    public void onValidatorChanged() {}

    @Override
    public void onClientMessage(ClientConnection connection, ByteString message) {}

    @Override
    public HostStatus getStatus() {
      return HostStatus.getDefaultInstance();
    }
  }
}
