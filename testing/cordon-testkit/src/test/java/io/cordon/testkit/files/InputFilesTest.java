package io.cordon.testkit.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputFilesTest {
  private static final Map<String, List<String>> HOSTS =
      Map.of("d00", List.of("d00-h00", "d00-h01"), "d01", List.of("d01-h00"));
  private static final String REQUEST =
      "{'at_ms':5,'pharmacy':4,'op':'get','prescription_id':'Ré'}";

  @TempDir Path directory;

  @Test
  void aByteOrderMarkCrlfBlankLinesAndLetterCaseChangeNothing() throws IOException {
    List<TraceRequest> expected = TraceRequest.readTrace(writeFile(REQUEST));
    for (String prefix : List.of("\uFEFF", "\uFEFF\r\n \r\n")) {
      String saved = prefix + REQUEST.replace("at_ms", "AT_MS").replace("'op", "'Op") + "\r\n\r\n";
      assertThat(TraceRequest.readTrace(writeFile(saved))).isEqualTo(expected);
    }
    assertThat(expected.getFirst().json()).contains("Ré");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'at_ms':4,'pharmacy':0} | at_ms 4.0 is less than",
        "{'at_ms':'6','pharmacy':0} | at_ms must be a number",
        "{'at_ms':6} | pharmacy must be an integer from 0 but is missing",
        "{'at_ms':6,'pharmacy':-1} | pharmacy must be",
        "{'at_ms':6,'pharmacy':1000000} | pharmacy must be less than",
        "{'at_ms':6,'AT_MS':7} | appears twice",
        "{'at_ms':6,'pharmacy':0} {} | not valid UTF-8 JSON",
        "[1] | expected a JSON object"
      })
  void aBadTraceLineIsNamed(String line, String cause) throws IOException {
    Path file = writeFile(REQUEST + "\n\n" + line);
    assertThatThrownBy(() -> TraceRequest.readTrace(file))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("line 3", cause);
  }

  @Test
  void anotherEncodingIsNamedWithItsLine() throws IOException {
    Path file = directory.resolve("latin.jsonl");
    Files.writeString(file, "\n" + REQUEST.replace('\'', '"'), StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> TraceRequest.readTrace(file))
        .hasMessageContainingAll("line 2", "UTF-8");
  }

  @Test
  void expandsDomainsAndAcceptsAnyLetterCaseInFaults() throws IOException {
    List<Fault> faults =
        FaultFile.readFaults(
            writeFile(
                """
                {'at_ms':1,'Action':'RESTART','targets':['D00','d00-H01'],'disk':'Old'}
                {'at_ms':1,'action':'compromise','targets':'d01','behavior':'Fork, flood'}
                {'at_ms':2,'action':'heal'}
                """),
            HOSTS);
    assertThat(faults.get(0).hosts()).containsExactly("d00-h00", "d00-h01");
    assertThat(faults.get(0).disk()).isEqualTo(Fault.Disk.OLD);
    assertThat(faults.get(1).behaviors()).containsExactly("fork", "flood");
    assertThat(faults.get(2).hosts()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'at_ms':1,'action':'crash','targets':['d00'] | action must be one of",
        "'at_ms':1,'action':'kill','targets':['d07'] | is not a host or domain",
        "'at_ms':1,'action':'kill','targets':[] | at least one",
        "'at_ms':-1,'action':'kill','targets':['d00'] | at_ms must be at least 0",
        "'at_ms':1,'action':'pause','targets':['d00'] | duration_ms",
        "'at_ms':1,'action':'restart','targets':['d00'],'disc':'old' | unknown field",
        "'at_ms':1,'action':'compromise','targets':['d00'],'behavior':'lie' | behavior must be"
      })
  void aBadFaultIsNamed(String fields, String cause) throws IOException {
    Path file = writeFile("{" + fields + "}");
    assertThatThrownBy(() -> FaultFile.readFaults(file, HOSTS))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("line 1", cause);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("input.jsonl"), content.replace('\'', '"'));
  }
}
