package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DroppingOutputStreamTest {
  private final CompletableFuture<Void> stalled = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();
  private final ByteArrayOutputStream target =
      new ByteArrayOutputStream() {
        @Override
        public void write(byte[] bytes, int offset, int length) {
          stalled.complete(null);
          resumed.join();
          super.write(bytes, offset, length);
        }
      };
  private final DroppingOutputStream stream = new DroppingOutputStream(target, 16);

  @Test
  void aStalledReaderLosesWholeLinesAndGetsTheirCount() throws IOException {
    writeLine(0);
    stalled.join();
    for (int index = 1; index < 10; index++) {
      writeLine(index);
    }
    resumed.complete(null);
    stream.beginExit(60_000);
    writeLine(10);

    List<String> lines = target.toString(UTF_8).lines().toList();
    assertThat(lines).hasSize(5).startsWith("line 0", "line 1", "line 2").endsWith("line 10");
    assertThat(JsonParser.parseString(lines.get(3)).getAsJsonObject().get("count").getAsInt())
        .isEqualTo(7);
  }

  @Test
  void aStalledReaderDoesNotPreventTheExit() throws IOException {
    writeLine(0);
    stream.beginExit(10);
    writeLine(1);
    assertThat(target.size()).isZero();
    resumed.complete(null);
  }

  private void writeLine(int index) throws IOException {
    stream.write(("line " + index + "\n").getBytes(UTF_8));
  }
}
