package io.cordon.operations.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Counts the objects in which a coalition of domains holds a threshold of members.
 *
 * <p>The mean over random coalitions is hypergeometric and always exact. The chance of affecting
 * any object and the worst coalition depend on how groups overlap, so they come from enumerating
 * all coalitions, or from sampling and local search where there are too many.
 */
final class Exposure {
  /** Coalitions times bitset words that an enumeration may cost by default: about a second. */
  private static final double MAX_ENUMERATION_COST = 1e8;

  private static final int SAMPLE_COUNT = 50_000;
  private static final int LOCAL_SEARCH_COUNT = 100;

  /** A shard that is affected if the coalition has {@code threshold} of its domains. */
  record Target(List<Integer> domains, int threshold, int objectCount) {
    boolean isAffectedBy(List<Integer> coalition) {
      return domains.stream().filter(coalition::contains).count() >= threshold;
    }
  }

  /** Unless {@code exact}, the probability is an estimate and the worst count a lower bound. */
  record Analysis(
      double expectedCount,
      double anyProbability,
      int worstCount,
      List<Integer> worstCoalition,
      boolean exact) {}

  private final int domainCount;
  private final List<Target> targets;
  private final int wordCount;
  private final int maxThreshold;
  private final long[][] shardsByDomain;

  /** Bit s of element b is bit b of the object count of shard s. */
  private final long[][] objectCountBits;

  Exposure(int domainCount, List<Target> targets) {
    this.domainCount = domainCount;
    this.targets = targets;
    wordCount = Math.ceilDiv(targets.size(), Long.SIZE);
    maxThreshold = targets.stream().mapToInt(Target::threshold).max().orElseThrow();
    shardsByDomain = new long[domainCount][wordCount];
    int maxObjectCount = targets.stream().mapToInt(Target::objectCount).max().orElseThrow();
    objectCountBits =
        new long[Integer.SIZE - Integer.numberOfLeadingZeros(maxObjectCount)][wordCount];
    for (int shard = 0; shard < targets.size(); shard++) {
      for (int bit = 0; bit < objectCountBits.length; bit++) {
        objectCountBits[bit][shard / Long.SIZE] |=
            ((targets.get(shard).objectCount() >> bit) & 1L) << shard;
      }
      for (int domain : targets.get(shard).domains()) {
        shardsByDomain[domain][shard / Long.SIZE] |= 1L << shard;
      }
    }
  }

  Analysis analyzeCoalitions(int size, boolean exhaustive) {
    double expectedCount =
        targets.stream()
            .mapToDouble(target -> target.objectCount() * computeProbability(target, size))
            .sum();
    double coalitionCount = countSubsets(domainCount, size);
    if (expectedCount == 0) {
      return new Analysis(0, 0, 0, List.of(), true);
    }
    if (!exhaustive && coalitionCount * wordCount > MAX_ENUMERATION_COST) {
      Search search = new Search(size);
      double anyProbability = search.sampleCoalitions();
      return new Analysis(
          expectedCount, anyProbability, search.worstCount, search.worstCoalition, false);
    }
    List<Search> searches =
        IntStream.rangeClosed(0, domainCount - size)
            .parallel()
            .mapToObj(firstDomain -> new Search(size).enumerateFrom(firstDomain))
            .toList();
    Search worst = Collections.max(searches, Comparator.comparingInt(search -> search.worstCount));
    long affectingCount = searches.stream().mapToLong(search -> search.affectingCount).sum();
    return new Analysis(
        expectedCount,
        (double) affectingCount / coalitionCount,
        worst.worstCount,
        worst.worstCoalition,
        true);
  }

  double computeExpectedShardCount(int size) {
    return targets.stream().mapToDouble(target -> computeProbability(target, size)).sum();
  }

  long countAffectedShards(List<Integer> coalition) {
    return targets.stream().filter(target -> target.isAffectedBy(coalition)).count();
  }

  private double computeProbability(Target target, int size) {
    int memberCount = target.domains().size();
    double subsetCount = 0;
    for (int held = target.threshold(); held <= memberCount; held++) {
      subsetCount +=
          countSubsets(memberCount, held) * countSubsets(domainCount - memberCount, size - held);
    }
    return subsetCount / countSubsets(domainCount, size);
  }

  private static double countSubsets(int setSize, int subsetSize) {
    double count = subsetSize < 0 || subsetSize > setSize ? 0 : 1;
    for (int i = 0; i < subsetSize && count > 0; i++) {
      count = count * (setSize - i) / (i + 1);
    }
    return count;
  }

  /** One thread's search over coalitions of one size. */
  private final class Search {
    /** Bit s of {@code missing[depth][m]}: shard s lacks at most m domains after depth picks. */
    private final long[][][] missing;

    private final int[] coalition;
    long affectingCount;
    int worstCount = -1;
    List<Integer> worstCoalition = List.of();

    Search(int size) {
      coalition = new int[size];
      missing = new long[size][maxThreshold + 1][wordCount];
      for (int shard = 0; shard < targets.size(); shard++) {
        for (int m = targets.get(shard).threshold(); m <= maxThreshold; m++) {
          missing[0][m][shard / Long.SIZE] |= 1L << shard;
        }
      }
    }

    Search enumerateFrom(int firstDomain) {
      enumerateRange(0, firstDomain, firstDomain);
      return this;
    }

    /** Returns the share of random coalitions that affect an object, and improves the best ones. */
    double sampleCoalitions() {
      RandomGenerator random = new SplittableRandom(coalition.length);
      List<Integer> domains = new ArrayList<>(IntStream.range(0, domainCount).boxed().toList());
      int affectingSampleCount = 0;
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        Collections.shuffle(domains, random);
        int count = evaluatePrefix(domains);
        affectingSampleCount += count > 0 ? 1 : 0;
        if (sample % (SAMPLE_COUNT / LOCAL_SEARCH_COUNT) == 0) {
          improveBySwaps(domains, count);
        }
      }
      return (double) affectingSampleCount / SAMPLE_COUNT;
    }

    private void improveBySwaps(List<Integer> domains, int initialCount) {
      int bestCount = initialCount;
      for (int previousCount = -1; bestCount > previousCount; ) {
        previousCount = bestCount;
        for (int inside = 0; inside < coalition.length; inside++) {
          for (int outside = coalition.length; outside < domainCount; outside++) {
            Collections.swap(domains, inside, outside);
            int count = evaluatePrefix(domains);
            if (count < bestCount) {
              Collections.swap(domains, inside, outside);
            }
            bestCount = Math.max(bestCount, count);
          }
        }
      }
    }

    private int evaluatePrefix(List<Integer> domains) {
      for (int depth = 0; depth < coalition.length - 1; depth++) {
        pickDomain(depth, domains.get(depth));
      }
      return finishCoalition(domains.get(coalition.length - 1));
    }

    private void enumerateRange(int depth, int firstDomain, int lastDomain) {
      for (int domain = firstDomain; domain <= lastDomain; domain++) {
        if (depth == coalition.length - 1) {
          affectingCount += finishCoalition(domain) > 0 ? 1 : 0;
        } else {
          pickDomain(depth, domain);
          enumerateRange(depth + 1, domain + 1, domainCount - coalition.length + depth + 1);
        }
      }
    }

    private void pickDomain(int depth, int domain) {
      coalition[depth] = domain;
      long[] shards = shardsByDomain[domain];
      for (int m = 0; m <= maxThreshold; m++) {
        long[] current = missing[depth][m];
        long[] oneMore = missing[depth][Math.min(maxThreshold, m + 1)];
        long[] next = missing[depth + 1][m];
        for (int word = 0; word < wordCount; word++) {
          next[word] = current[word] | (oneMore[word] & shards[word]);
        }
      }
    }

    /** Adds the last domain and returns the number of affected objects. */
    private int finishCoalition(int domain) {
      long[][] last = missing[coalition.length - 1];
      int count = 0;
      for (int word = 0; word < wordCount; word++) {
        long affectedShards = last[0][word] | (last[1][word] & shardsByDomain[domain][word]);
        for (int bit = 0; bit < objectCountBits.length; bit++) {
          count += Long.bitCount(affectedShards & objectCountBits[bit][word]) << bit;
        }
      }
      if (count > worstCount) {
        coalition[coalition.length - 1] = domain;
        worstCount = count;
        worstCoalition = Arrays.stream(coalition).sorted().boxed().toList();
      }
      return count;
    }
  }
}
