package io.cordon.replica.host;

import static io.cordon.replica.host.VoteWaitPolicy.MAX_CONSECUTIVE_MISSES;
import static io.cordon.replica.host.VoteWaitPolicy.MIN_BATCH_REQUESTS;
import static io.cordon.replica.host.VoteWaitPolicy.MIN_HOST_REQUESTS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VoteWaitPolicyTest {
  private final VoteWaitPolicy policy = new VoteWaitPolicy(new VoteWaitPolicy.HostRate());

  @Test
  void onlyALargeBatchOfABusyHostWaits() {
    policy.recordExecuted(true, MIN_HOST_REQUESTS_PER_SECOND - 1, 0);
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 1_000)).isFalse();

    policy.recordExecuted(true, MIN_HOST_REQUESTS_PER_SECOND, 1_000);
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS - 1, 2_000)).isFalse();
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 2_000)).isTrue();
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 3_000)).isFalse();
  }

  @Test
  void waitsStopWhileAMemberDoesNotVote() {
    for (int i = 1; i < MAX_CONSECUTIVE_MISSES; i++) {
      policy.recordExecuted(false, MIN_HOST_REQUESTS_PER_SECOND, 0);
    }
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 1_000)).isTrue();
    policy.recordExecuted(false, 1, 1_000);
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 1_000)).isFalse();
    policy.recordExecuted(true, 1, 1_000);
    assertThat(policy.shouldAwaitAllVotes(MIN_BATCH_REQUESTS, 1_000)).isTrue();
  }
}
