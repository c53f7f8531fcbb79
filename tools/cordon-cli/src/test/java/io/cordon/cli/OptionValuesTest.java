package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class OptionValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-01T09:30:00Z",
        "2026-03-01 10:30:00+01:00",
        "2026-03-01T10:30:00+0100",
        "2026-03-01 04:00:00 -0530",
        "2026-03-01 09:30:00 UTC",
        "2026-03-01T10:30:00,000000000+01:00"
      })
  void aTimeMayHaveTheFormsThatDatePrints(String text) {
    assertThat(new TimeConverter().convert(text))
        .isEqualTo(Instant.parse("2026-03-01T09:30:00Z").toEpochMilli());
  }

  @Test
  void aTimeWithoutAZoneIsRefused() {
    assertThatThrownBy(() -> new TimeConverter().convert("2026-03-01 09:30:00"))
        .hasMessageContaining("with a zone");
  }

  @Test
  void aPassphraseFileInUtf16IsRefusedByName(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("passphrase"), "secret", UTF_16);
    DecryptionOptions options =
        CommandLine.populateCommand(
            new DecryptionOptions(), "--decryption-key=key", "--passphrase-file=" + file);

    assertThatThrownBy(options::readKeys).hasMessageContainingAll(file.toString(), "UTF-8");
  }
}
