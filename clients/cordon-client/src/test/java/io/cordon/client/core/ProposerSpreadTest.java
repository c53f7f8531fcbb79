package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each proposer that has a request in a round adds a batch for every copy. */
class ProposerSpreadTest {
  private static final long ROUND_MS = 200;

  private record Batch(int host, long round) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLatencyOfOneToTwoSecondsAddsFewBatchesToOneObject(int objectCount) {
    ScriptedHosts hosts = new ScriptedHosts(objectCount, 1);
    hosts.authority.setBatchSize(100);
    RandomGenerator random = new SplittableRandom(1);
    Set<Batch> batches = new HashSet<>();
    IntStream.range(0, 13)
        .forEach(
            host ->
                hosts.requestBehaviors.put(
                    host,
                    request -> {
                      if (request.getObject() != 0) {
                        return hosts.createReceiptReply(request, 700);
                      }
                      batches.add(new Batch(host, hosts.getMonotonicTimeMs() / ROUND_MS));
                      return hosts.createReceiptReply(request, random.nextLong(1_000, 2_000));
                    }));
    hosts.runLoad(1, 12_000);
    batches.clear();

    hosts.runLoad(1, 8_000);

    assertThat(hosts.completions).allMatch(item -> item.outcome() instanceof Outcome.Certified);
    assertThat(batches.size() / (double) batches.stream().map(Batch::round).distinct().count())
        .as("batches a round")
        .isLessThan(2.2);
  }
}
