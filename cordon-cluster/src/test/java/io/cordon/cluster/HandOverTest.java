package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.TermReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups of 7. Each letter is an order hash, and the first of a report is its committed head. */
class HandOverTest {
  private static final TermReport EMPTY = createReport(10, "a", 10);
  private static final TermReport PREPARED = createReport(10, "ab", 11);
  private static final TermReport ACCEPTED = createReport(10, "ab", 10);

  @Test
  void fourReportsAreTooFewAndFiveSuffice() {
    assertThat(selectHead(EMPTY, EMPTY, EMPTY, EMPTY)).isEqualTo("none");
    assertThat(selectHead(EMPTY, EMPTY, EMPTY, EMPTY, EMPTY)).isEqualTo("10a");
  }

  @Test
  void onePreparedReportKeepsItsEntryAgainstTwoLiars() {
    assertThat(selectHead(EMPTY, EMPTY, EMPTY, EMPTY, PREPARED)).isEqualTo("none");
    assertThat(selectHead(EMPTY, EMPTY, EMPTY, EMPTY, PREPARED, ACCEPTED, ACCEPTED))
        .isEqualTo("11b");
  }

  @Test
  void longerChainOfAnEquivocatingPrimaryDoesNotReplaceAPreparedEntry() {
    TermReport other = createReport(10, "axy", 10);

    assertThat(selectHead(other, other, other, other, PREPARED)).isEqualTo("none");
    assertThat(selectHead(other, other, other, other, PREPARED, PREPARED, PREPARED))
        .isEqualTo("11b");
  }

  @Test
  void twoLiarsCannotInventAHead() {
    TermReport invented = createReport(90, "z", 90);

    assertThat(selectHead(invented, invented, EMPTY, EMPTY, EMPTY)).isEqualTo("none");
    assertThat(selectHead(invented, invented, EMPTY, EMPTY, EMPTY, EMPTY, EMPTY)).isEqualTo("10a");
  }

  @Test
  void membersThatLagCountTowardTheQuorum() {
    TermReport lagging = createReport(3, "l", 3);

    assertThat(selectHead(lagging, lagging, PREPARED, ACCEPTED, ACCEPTED)).isEqualTo("11b");
  }

  @Test
  void preparedHeightOutsideTheListedHashesIsMalformed() {
    assertThat(HandOver.isWellFormed(PREPARED)).isTrue();
    assertThat(HandOver.isWellFormed(createReport(10, "ab", 12))).isFalse();
    assertThat(HandOver.isWellFormed(createReport(10, "ab", 9))).isFalse();
  }

  private static String selectHead(TermReport... reports) {
    return HandOver.selectHead(List.of(reports), 7, 5) instanceof ChainPosition head
        ? head.getHeight() + head.getOrderHash().substring(0, 1).toStringUtf8()
        : "none";
  }

  private static TermReport createReport(long committedHeight, String hashes, long preparedHeight) {
    TermReport.Builder report =
        TermReport.newBuilder()
            .setCommittedHeight(committedHeight)
            .setPreparedHeight(preparedHeight);
    hashes
        .chars()
        .forEach(
            letter ->
                report.addOrderHashes(
                    ByteString.copyFromUtf8(Character.toString(letter).repeat(32))));
    return report.build();
  }
}
