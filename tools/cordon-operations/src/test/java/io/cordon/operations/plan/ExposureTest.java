package io.cordon.operations.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cordon.protocol.Quorums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExposureTest {
  @Test
  void enumerationAgreesWithADirectCountOverAllCoalitions() {
    RandomGenerator random = new SplittableRandom(1);
    List<Integer> domains = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
    List<Exposure.Target> targets = new ArrayList<>();
    for (int object = 0; object < 70; object++) {
      Collections.shuffle(domains, random);
      int size = 5 + object % 3;
      targets.add(
          new Exposure.Target(
              List.copyOf(domains.subList(0, size)),
              Quorums.getGroupQuorum(size),
              1 + object % 11));
    }
    for (int size = 1; size <= 12; size++) {
      int coalitionSize = size;
      int[] counts =
          IntStream.range(0, 1 << 12)
              .filter(mask -> Integer.bitCount(mask) == coalitionSize)
              .map(mask -> countAffected(targets, mask))
              .toArray();
      Exposure.Analysis analysis = new Exposure(12, targets).analyzeCoalitions(size, false);
      assertThat(analysis.exact()).isTrue();
      assertThat(analysis.worstCount())
          .isEqualTo(Arrays.stream(counts).max().orElseThrow())
          .isEqualTo(
              countAffected(
                  targets,
                  analysis.worstCoalition().stream().mapToInt(domain -> 1 << domain).sum()));
      assertThat(analysis.expectedCount())
          .isCloseTo(Arrays.stream(counts).average().orElseThrow(), within(1e-9));
      assertThat(analysis.anyProbability())
          .isCloseTo(
              (double) Arrays.stream(counts).filter(count -> count > 0).count() / counts.length,
              within(1e-9));
    }
  }

  @Test
  void sampledAnalysisIsMarkedAndAgreesWithTheClosedForm() {
    Exposure.Analysis analysis =
        new Exposure(40, List.of(new Exposure.Target(List.of(0, 1, 2, 3, 4, 5, 6), 5, 1)))
            .analyzeCoalitions(13, false);
    assertThat(analysis.exact()).isFalse();
    assertThat(analysis.expectedCount()).isCloseTo(0.0268, within(0.0001));
    assertThat(analysis.anyProbability()).isCloseTo(analysis.expectedCount(), within(0.003));
    assertThat(analysis.worstCount()).isEqualTo(1);
  }

  private static int countAffected(List<Exposure.Target> targets, int mask) {
    return targets.stream()
        .filter(
            target ->
                target.domains().stream().filter(d -> (mask >> d & 1) == 1).count()
                    >= target.threshold())
        .mapToInt(Exposure.Target::objectCount)
        .sum();
  }
}
