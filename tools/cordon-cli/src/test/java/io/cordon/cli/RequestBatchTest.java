package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.gateway.Json;
import io.cordon.gateway.Problem;
import io.cordon.operations.request.RequestBatch;
import io.cordon.operations.request.RequestSender.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestBatchTest {
  @Test
  void oneKeyKeepsItsOrderWhileOthersOverlap() throws Exception {
    int keyCount = 50;
    CountDownLatch overlap = new CountDownLatch(keyCount);
    Set<Integer> completed = ConcurrentHashMap.newKeySet();
    List<Integer> printed = new ArrayList<>();
    RequestBatch batch =
        new RequestBatch(
            createKeys(10_000, keyCount),
            index -> {
              assertThat(index < keyCount || completed.contains(index - keyCount)).isTrue();
              overlap.countDown();
              assertThat(overlap.await(60, TimeUnit.SECONDS)).isTrue();
              completed.add(index);
              return createCertified(index);
            });
    assertThat(batch.sendRequests(response -> printed.add(response.json().path("index").asInt())))
        .isZero();
    assertThat(printed).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
  }

  @Test
  void aFailureStopsOnlyTheRequestsOfItsKey() throws Exception {
    Set<Integer> sent = ConcurrentHashMap.newKeySet();
    RequestBatch batch =
        new RequestBatch(
            createKeys(8, 2),
            index -> {
              sent.add(index);
              return index == 2
                  ? Response.createProblem(Problem.OUTCOME_UNKNOWN, "")
                  : createCertified(index);
            });
    assertThat(batch.sendRequests(_ -> {})).isEqualTo(3);
    assertThat(sent).containsOnly(0, 1, 2, 3, 5, 7);
  }

  @Test
  void anOutageStopsTheWholeBatch() throws Exception {
    AtomicInteger sentCount = new AtomicInteger();
    RequestBatch batch =
        new RequestBatch(
            createKeys(10_000, 10_000),
            _ -> {
              sentCount.incrementAndGet();
              return Response.createProblem(Problem.OUTCOME_UNKNOWN, "");
            });
    assertThat(batch.sendRequests(_ -> {})).isEqualTo(10_000);
    assertThat(sentCount).hasValueLessThanOrEqualTo(2 * RequestBatch.MAX_PENDING_COUNT);
  }

  @Test
  void aMalformedLineIsRefusedBeforeAnyConnection(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("batch.jsonl"), "\uFEFF{}\r\n\r\n{\"op\":}\r\n");
    assertThat(
            runCommand("request --genesis none --key none --batch %s", file)
                .assertExitCode(2)
                .error())
        .contains("line 3: malformed JSON");
  }

  private static List<ByteString> createKeys(int requestCount, int keyCount) {
    return IntStream.range(0, requestCount)
        .mapToObj(index -> ByteString.copyFromUtf8("RX-" + index % keyCount))
        .toList();
  }

  private static Response createCertified(int index) {
    return new Response(
        Json.createObject().put("index", index), new Outcome.Certified(null, null, null));
  }
}
