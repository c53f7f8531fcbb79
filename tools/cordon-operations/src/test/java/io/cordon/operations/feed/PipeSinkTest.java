package io.cordon.operations.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipeSinkTest {
  private final StringWriter output = new StringWriter();
  private final ScriptedPipe pipe = new ScriptedPipe();
  private long nowNs;
  private final PipeSink sink =
      new PipeSink(new PrintWriter(output), pipe, /* isReaderUnbuffered= */ true, () -> nowNs);

  private static final class ScriptedPipe implements PipeSink.Pipe {
    boolean isEmpty = true;
    boolean isClosed;

    @Override
    public boolean isEmpty() {
      return isEmpty;
    }

    @Override
    public boolean awaitClosure(int timeoutMs) {
      return isClosed;
    }
  }

  @Test
  void aLineIsDeliveredOnceTheReaderIsBeyondEveryBuffer() throws IOException {
    sink.writeLines("", createCursor(0));
    sink.writeLines("a\n", createCursor(1));
    sink.writeLines("b".repeat(PipeSink.MAX_BUFFERED_CHARACTERS - 2) + "\n", createCursor(2));
    assertThat(sink.findDeliveredCursor()).isEqualTo(createCursor(0));

    sink.writeLines("\n", createCursor(3));
    assertThat(sink.findDeliveredCursor()).isEqualTo(createCursor(1));
    assertThat(sink.awaitDelivery(0)).isEqualTo(createCursor(3));
  }

  @Test
  void timeDeliversALineOnlyWhileTheReaderKeepsUp() throws IOException {
    sink.writeLines("a\n", createCursor(1));
    nowNs = PipeSink.MAX_BUFFERING_NS - 1;
    sink.writeLines("", createCursor(2));
    nowNs++;
    pipe.isEmpty = false;
    sink.writeLines("", createCursor(3));
    assertThat(sink.findDeliveredCursor()).isNull();
    assertThatThrownBy(() -> sink.awaitDelivery(0)).hasMessageContaining("has not read every line");

    pipe.isEmpty = true;
    sink.writeLines("", createCursor(4));
    assertThat(sink.findDeliveredCursor()).isEqualTo(createCursor(4));
  }

  @Test
  void aReaderThatMayBufferGetsNoLineDeliveredBeforeTheEnd() throws IOException {
    PipeSink bufferedSink =
        new PipeSink(new PrintWriter(output), pipe, /* isReaderUnbuffered= */ false, () -> nowNs);
    bufferedSink.writeLines("a\n", createCursor(1));
    bufferedSink.writeLines("b".repeat(PipeSink.MAX_BUFFERED_CHARACTERS) + "\n", createCursor(2));
    nowNs = 2 * PipeSink.MAX_BUFFERING_NS;
    bufferedSink.writeLines("", createCursor(3));

    assertThat(bufferedSink.findDeliveredCursor()).isNull();
    assertThat(bufferedSink.awaitDelivery(0)).isEqualTo(createCursor(3));
  }

  @Test
  void theLastNewlineWaitsForTheReader() {
    pipe.isEmpty = false;
    pipe.isClosed = true;
    assertThatThrownBy(() -> sink.writeLines("a\nb\n", createCursor(2)))
        .hasMessageContaining("the reader closed");
    assertThat(output).hasToString("a\nb");
  }

  @Test
  void aReaderThatExitsWithAllLinesHasNotReceivedThem() throws IOException {
    sink.writeLines("a\n", createCursor(1));
    pipe.isClosed = true;
    assertThatThrownBy(() -> sink.awaitDelivery(0)).hasMessageContaining("the reader closed");
  }

  private static FeedCursor createCursor(long sequence) {
    return new FeedCursor(
        ByteString.EMPTY, List.of(new ObjectCursor(sequence, ByteString.EMPTY, 0)));
  }
}
