package io.cordon.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.LogDriver;
import io.cordon.protocol.proto.OrderEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DigestIndexTest {
  @Test
  void lookupsMatchAScanThroughRepeatsDiscardsAndAHeightOverflow() {
    List<OrderedBatch> batches = new ArrayList<>();
    DigestIndex index = new DigestIndex(batches);
    SplittableRandom random = new SplittableRandom(1);
    for (long height = (1L << 32) - 3_000; height < (1L << 32) + 3_000; height++) {
      OrderEntry entry =
          OrderEntry.newBuilder()
              .setHeight(height)
              .setBatchDigest(LogDriver.createDigest(random.nextInt(200)))
              .setPreviousOrderHash(LogDriver.createDigest(height))
              .build();
      batches.add(new OrderedBatch(entry, 0, 0));
      index.addLastBatch(entry.getBatchDigest());
      assertThat(batches.getLast().createEntry()).isEqualTo(entry);
      if (random.nextInt(50) == 0) {
        batches.subList(0, random.nextInt(batches.size() + 1)).clear();
      }
      ByteString digest = LogDriver.createDigest(random.nextInt(200));
      assertThat(index.findBatch(digest))
          .isSameAs(
              batches.reversed().stream()
                  .filter(batch -> batch.getBatchDigest().equals(digest))
                  .findFirst()
                  .orElse(null));
    }
  }
}
