package io.cordon.protocol;

import java.util.Arrays;

/** Finds the sources that send a large share of one object's requests. They are shed first. */
public final class RecentSources {
  private static final int SAMPLE_COUNT = 128;
  private static final int MIN_DOMINANT_COUNT = 20;

  private final long[] sources = new long[SAMPLE_COUNT];
  private int nextIndex;

  public RecentSources() {
    Arrays.fill(sources, Long.MIN_VALUE);
  }

  /** Records one request, and returns whether {@code source} is dominant. */
  public boolean recordRequest(long source) {
    sources[nextIndex] = source;
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    int requestCount = 0;
    for (long sample : sources) {
      requestCount += sample == source ? 1 : 0;
    }
    return requestCount >= MIN_DOMINANT_COUNT;
  }
}
