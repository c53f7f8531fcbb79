package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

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

  private void runRequests(int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      hosts.runRequest();
    }
  }
}
