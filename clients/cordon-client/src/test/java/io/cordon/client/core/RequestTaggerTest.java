package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.ShardLearners;
import org.junit.jupiter.api.Test;

class RequestTaggerTest {
  private final ScriptedHosts hosts = new ScriptedHosts(1, 1);

  @Test
  void membersOtherThanTheProposerGetKeysAndTagsOnceTheClientIsBusy() {
    hosts.sessionId = hosts.core.getSessionId();
    runRequests(RequestTagger.REQUESTS_PER_KEY_MESSAGE - 1);
    assertThat(hosts.sessionKeyHosts).isEmpty();
    assertThat(hosts.lastTags.getHostsList()).isEmpty();

    runRequests(2 * RequestTagger.REQUESTS_PER_KEY_MESSAGE);
    assertThat(hosts.sessionKeyHosts).hasSize(6).doesNotContain(hosts.requestHosts.getLast());
    assertThat(hosts.lastTags.getHostsList()).isEqualTo(hosts.sessionKeyHosts);

    hosts.scheduler.runForMs(RequestTagger.KEY_REPEAT_INTERVAL_MS);
    runRequests(1);
    assertThat(hosts.sessionKeyHosts).hasSize(12);
  }

  @Test
  void aRequestThatDoesNotNameTheSessionGetsNoTag() {
    runRequests(2 * RequestTagger.REQUESTS_PER_KEY_MESSAGE);
    assertThat(hosts.sessionKeyHosts).isEmpty();
    assertThat(hosts.lastTags.getHostsList()).isEmpty();
  }

  @Test
  void anAnnotatedRequestGetsTags() {
    hosts.sessionId = hosts.core.getSessionId().concat(ScriptedHosts.PAYLOAD);
    runRequests(RequestTagger.REQUESTS_PER_KEY_MESSAGE);
    assertThat(hosts.lastTags.getHostsList()).hasSize(6);
  }

  @Test
  void hostsBeyondTwiceTheInitialCountGetKeysUnderANewSessionId() {
    TestCluster smallCluster = TestCluster.newBuilder().setDomains(4, 1).setObjects(1, 4).build();
    ClientSession session = new ClientSession(smallCluster.getIdentity(), hosts.getRandom());
    RequestTagger tagger = new RequestTagger(session, hosts);
    ByteString initialId = session.getId();
    runRequests(1);
    ShardLearners learners = ShardLearners.newBuilder().addCompleteHosts(12).build();

    RequestTags tags = RequestTags.getDefaultInstance();
    for (int i = 0; i <= RequestTagger.REQUESTS_PER_KEY_MESSAGE; i++) {
      Request request = Request.newBuilder().setSessionId(session.getId()).build();
      tags =
          tagger.createTags(
              request, /* proposer= */ 0, hosts.verifiedStates.getLast(), learners, /* nowMs= */ 0);
    }

    assertThat(tags.getHostsList()).contains(12);
    assertThat(hosts.sessionKeyHosts).contains(12);
    assertThat(session.getId()).isNotEqualTo(initialId);
  }

  private void runRequests(int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      hosts.runRequest();
    }
  }
}
