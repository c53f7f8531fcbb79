package io.cordon.protocol;

import java.util.Arrays;

/** Finds the sources that send a large share of one shard's requests. They are shed first. */
public final class RecentSources {
  private static final int SAMPLE_COUNT = 128;
  private static final int MIN_DOMINANT_COUNT = 20;

  private final long[] sources = new long[SAMPLE_COUNT];
  private final int[] weights = new int[SAMPLE_COUNT];
  private int totalWeight = SAMPLE_COUNT;
  private int nextIndex;

  public RecentSources() {
    Arrays.fill(sources, Long.MIN_VALUE);
    Arrays.fill(weights, 1);
  }

  /** Records one request, and returns whether {@code source} is dominant. */
  public boolean recordRequest(long source) {
    addSample(source, 1);
    return isDominant(source);
  }

  /** Records one request that counts as {@code weight} of them. */
  public void addSample(long source, int weight) {
    totalWeight += weight - weights[nextIndex];
    sources[nextIndex] = source;
    weights[nextIndex] = weight;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  public int getWeight(long source) {
    int weight = 0;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      weight += sources[index] == source ? weights[index] : 0;
    }
    return weight;
  }

  double getShare(long source) {
    return (double) getWeight(source) / totalWeight;
  }

  public boolean isDominant(long source) {
    return isDominantWeight(getWeight(source));
  }

  public boolean isDominantWeight(int weight) {
    return weight * SAMPLE_COUNT >= totalWeight * MIN_DOMINANT_COUNT;
  }
}
