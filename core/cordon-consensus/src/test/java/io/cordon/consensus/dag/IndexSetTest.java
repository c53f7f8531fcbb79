package io.cordon.consensus.dag;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class IndexSetTest {
  @Test
  void operationsAgreeWithBitSetAcrossWordBoundaries() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bound : new int[] {63, 64, 65, 128, 129, 300}) {
      IndexSet first = new IndexSet();
      IndexSet second = new IndexSet();
      BitSet expectedFirst = new BitSet();
      BitSet expectedSecond = new BitSet();
      for (int i = 0; i < bound; i++) {
        int index = random.nextInt(bound);
        assertThat(first.add(index)).isEqualTo(!expectedFirst.get(index));
        expectedFirst.set(index);
        second.add(3 * i);
        expectedSecond.set(3 * i);
      }
      assertThat(first.countCommon(second))
          .isEqualTo(expectedFirst.stream().filter(expectedSecond::get).count());

      first.addAll(second);
      expectedFirst.or(expectedSecond);
      assertThat(first.getSize()).isEqualTo(expectedFirst.cardinality());
      assertThat(IntStream.range(0, 4 * bound).filter(first::contains).toArray())
          .isEqualTo(expectedFirst.stream().toArray());
    }
  }
}
