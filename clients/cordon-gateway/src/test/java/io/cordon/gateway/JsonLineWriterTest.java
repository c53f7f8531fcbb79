package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLineWriterTest {
  private static final String LINE =
      "{\"client\":0,\"request_id\":\"01\",\"object\":1,\"height\":2}\n";

  @ParameterizedTest
  @ValueSource(ints = {0, 10, Integer.MAX_VALUE})
  void aRevocationWhoseFirstWriteFailsIsListedOnceAfterARestart(
      int writtenBytes, @TempDir Path directory) throws Exception {
    Path file = directory.resolve("revoked");
    CountDownLatch failure = new CountDownLatch(1);
    try (JsonLineWriter writer =
        new JsonLineWriter(
            file,
            /* durable= */ true,
            1,
            output ->
                new FilterOutputStream(output) {
                  @Override
                  public void write(byte[] line) throws IOException {
                    if (failure.getCount() == 0) {
                      out.write(line);
                      return;
                    }
                    out.write(line, 0, Math.min(writtenBytes, line.length));
                    failure.countDown();
                    throw new IOException("No space left on device");
                  }
                })) {
      writer.appendLine(LINE.getBytes(UTF_8));
      failure.await();
    }
    try (RevokedReceipts receipts = new RevokedReceipts(file)) {
      assertThat(receipts.countReceipts()).isEqualTo(1);
    }
  }
}
