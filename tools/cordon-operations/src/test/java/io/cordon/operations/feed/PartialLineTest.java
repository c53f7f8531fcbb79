package io.cordon.operations.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialLineTest {
  private static final String LINE = "{\"object\":1}\n";

  @TempDir Path directory;

  @Test
  void aPartialChangeIsRemovedIfTheFeedRepeatsIt() throws IOException {
    for (String tail : List.of("", "{\"ob", "{\"o\0\0", "{\"object\":" + "é".repeat(100_000))) {
      assertThat(repairText(LINE + tail, true)).isEqualTo(LINE);
      assertThat(repairText(tail, true)).isEmpty();
    }
  }

  @Test
  void otherTextIsOnlyTerminated() throws IOException {
    assertThat(repairText(LINE + "a note", true)).isEqualTo(LINE + "a note\n");
    assertThat(repairText(LINE + "{\"ob", false)).isEqualTo(LINE + "{\"ob\n");
  }

  private String repairText(String text, boolean isRepeated) throws IOException {
    Path file = Files.writeString(directory.resolve("changes.jsonl"), text);
    try (FileOutputStream output = new FileOutputStream(file.toFile(), /* append= */ true)) {
      PartialLine.repairFile(file, output.getChannel(), isRepeated);
    }
    return Files.readString(file);
  }
}
