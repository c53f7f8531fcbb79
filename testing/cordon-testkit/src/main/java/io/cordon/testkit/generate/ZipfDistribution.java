package io.cordon.testkit.generate;

import java.util.SplittableRandom;

/**
 * Draws ranks from 0 with probability proportional to 1 / (rank + 1)^0.99, in constant memory.
 *
 * <p>This is rejection-inversion (Hoermann and Derflinger, 1996): invert the integral of the
 * continuous density, and accept with the ratio of the discrete mass to the area around it.
 */
final class ZipfDistribution {
  static final double EXPONENT = 0.99;

  private final int size;
  private final double minArea = integrateDensity(1.5) - 1;
  private final double maxArea;

  ZipfDistribution(int size) {
    this.size = size;
    this.maxArea = integrateDensity(size + 0.5);
  }

  int drawRank(SplittableRandom random) {
    while (true) {
      double area = random.nextDouble(minArea, maxArea);
      double point = StrictMath.pow(area * (1 - EXPONENT) + 1, 1 / (1 - EXPONENT));
      int rank = Math.clamp(Math.round(point), 1, size);
      if (area >= integrateDensity(rank + 0.5) - StrictMath.pow(rank, -EXPONENT)) {
        return rank - 1;
      }
    }
  }

  private static double integrateDensity(double point) {
    return (StrictMath.pow(point, 1 - EXPONENT) - 1) / (1 - EXPONENT);
  }
}
