package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence about the order around a restart that may have been a rollback. */
class RestartEvidenceTest {
  private static final int ACCUSER = 1;
  private static final int ACCUSED_HOST = 6;
  private static final int ACCUSED_DOMAIN = 3;
  private static final long RESTART_VIEW = 1_000;
  private static final long LATER_VIEW = 2_000;

  private final RelayCluster cluster = new RelayCluster(4, 2, 1);
  private final ObjectHistory history = new ObjectHistory(cluster.keys, 0, 2);

  @Test
  void aCertifiedHeadOfTheLostHistoryIsNoEvidenceAgainstALaterHeader() {
    renumberViews();
    cluster
        .getRelay(ACCUSER)
        .submitAccusation(
            history.proveContradiction(
                ACCUSED_HOST, history.getHeader(3).setView(RESTART_VIEW), /* attesterCount= */ 2));
    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 5_000)).isFalse();
  }

  /** The same headers are evidence once this history has the view. */
  @ParameterizedTest
  @ValueSource(longs = {RESTART_VIEW, LATER_VIEW})
  void aLostHistoryThatRestartedAtALaterLogTimeExcludesNobody(long otherView) {
    renumberViews();
    cluster
        .getRelay(ACCUSER)
        .submitAccusation(
            EvidenceBuilders.buildConflictingHeaders(
                history.signHeader(
                    ACCUSED_HOST, history.getHeader(2).setHeight(3).setView(otherView)),
                history.signHeader(ACCUSED_HOST, history.getHeader(3).setView(LATER_VIEW))));

    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 5_000)).isFalse();

    cluster.setViewNumber(/* shard= */ 0, LATER_VIEW);
    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 10_000)).isTrue();
  }

  @Test
  void aClaimFromBeforeTheRestartDoesNotBlockLaterEvidence() {
    cluster.isLogStalled = true;
    cluster.getRelay(ACCUSER).submitAccusation(history.proveConflict(ACCUSED_HOST));
    cluster.simulation.runForMs(2_000);
    renumberViews();
    cluster.submissions.clear();
    cluster.isLogStalled = false;

    cluster
        .getRelay(ACCUSER)
        .submitAccusation(history.proveEquivocation(ACCUSED_HOST, ACCUSED_HOST));
    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 5_000)).isTrue();
    assertThat(cluster.submissions.keySet()).noneMatch(claim -> claim.hasOrderView());
  }

  private void renumberViews() {
    cluster.restartView = RESTART_VIEW;
    cluster.setViewNumber(/* shard= */ 0, RESTART_VIEW);
  }
}
