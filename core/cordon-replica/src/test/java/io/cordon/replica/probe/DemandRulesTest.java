package io.cordon.replica.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbedBatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DemandRulesTest {
  @Test
  void demandWithTheItemsOfAllRequestersIsSplitWithoutLoss() throws Exception {
    int requesterCount = 2 * Limits.MAX_DOMAINS;
    Demand.Builder demand = Demand.newBuilder().setReportHeight(7);
    LongStream.range(0, requesterCount * Probe.MAX_HEADERS).forEach(demand::addHeaderHeights);
    for (int index = 0; index < requesterCount * Probe.MAX_VOTES; index++) {
      ProbedBatch.Builder probed = demand.addBatchesBuilder();
      probed.getBatchBuilder().setExpiryMs(index);
    }

    Demand.Builder received = Demand.newBuilder();
    for (Demand part : DemandRules.splitDemand(demand.build())) {
      received.mergeFrom(Messages.parseMessage(Demand.parser(), part.toByteString()));
    }

    assertThat(received.build()).isEqualTo(demand.build());
  }

  @Test
  void emptyDemandHasNoPart() {
    assertThat(DemandRules.splitDemand(Demand.getDefaultInstance())).isEmpty();
  }
}
