package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.setup.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordImporterTest {
  private static final String REGISTER =
      """
      {"client": "client-0000", "time": "2020-01-01T00:00:00Z", "op": "register", \
      "prescription_id": "RX-1", "patient_id": "P", "drug_code": "D", "quantity_per_fill": 30, \
      "fills": 1, "min_refill_interval_ms": 0, "valid_for_ms": 86400000}""";
  private static final String AUTHORIZE =
      """
      {"client": "client-0000", "time": "2020-01-01T12:00:00Z", "op": "authorize", \
      "prescription_id": "RX-1", "claim_id": "C", "quantity": 30}""";

  @TempDir Path directory;

  @Test
  void aFileAsWindowsSavesItGivesTheSameStates() throws IOException {
    assertThat(
            importText(
                "\uFEFF"
                    + REGISTER
                    + "\r\n \r\n"
                    + AUTHORIZE
                        .replace("client-", "CLIENT-")
                        .replace("T12:00:00Z", " 13:00:00+01:00")
                    + "\r\n"))
        .isEqualTo(importText(REGISTER + "\n" + AUTHORIZE))
        .isEqualTo(importText(REGISTER.replace(":00Z", ":00+0000") + "\r" + AUTHORIZE))
        .isNotEqualTo(importText(REGISTER));
  }

  @Test
  void aRecordThatWouldBeDroppedOrMisreadStopsTheImport() {
    Map.of(
            REGISTER,
            "ALREADY_EXISTS",
            AUTHORIZE.replace("01T12", "03T12"),
            "EXPIRED",
            AUTHORIZE.replace("2020", "2019"),
            "time is before",
            AUTHORIZE.replace("2020", "2999"),
            "in the future",
            AUTHORIZE.replace(":00Z", ":00"),
            "a time with a zone",
            AUTHORIZE.replace("client-0000", "auditor"),
            "FORBIDDEN",
            AUTHORIZE.replace("client-0000", "nobody"),
            "client is 'nobody'",
            AUTHORIZE + ",",
            "malformed JSON")
        .forEach(
            (line, cause) ->
                assertThatThrownBy(() -> importText(REGISTER + "\n\n" + line))
                    .hasMessageContainingAll("line 3: ", cause));
  }

  @Test
  void aLineThatWouldNotMeanWhatItSaysStopsTheImport() {
    String otherRegistration = REGISTER.replace("RX-1", "RX-2");
    Map.of(
            otherRegistration.replace("}", ", \"cancelled\": true}"),
            "\"field\":\"cancelled\"",
            AUTHORIZE.replace("30}", "10}"),
            "CLAIM_CONFLICT",
            AUTHORIZE.replace("T12", "T13"),
            "repeats an earlier line",
            otherRegistration.replace("2020", "2018"),
            "retention ended at 2019-01-02")
        .forEach(
            (line, cause) ->
                assertThatThrownBy(() -> importText(REGISTER + "\n" + AUTHORIZE + "\n" + line))
                    .hasMessageContainingAll("line 3: ", cause));
  }

  @Test
  void linesOfOnePrescriptionMayBeFarApartAndErrorsKeepTheirLineNumbers() throws IOException {
    StringBuilder registrations = new StringBuilder();
    StringBuilder claims = new StringBuilder();
    StringBuilder pairs = new StringBuilder();
    for (int index = 0; index < 1_000; index++) {
      String registration = REGISTER.replace("RX-1", "RX-" + index) + "\r\n";
      String claim = AUTHORIZE.replace("RX-1", "RX-" + index) + "\r\n";
      registrations.append(registration);
      claims.append(claim);
      pairs.append(registration).append(claim);
    }
    String separated = registrations.append(claims).toString();
    assertThat(importText(separated)).isEqualTo(importText(pairs.toString()));
    assertThatThrownBy(() -> importText(separated + AUTHORIZE.replace("T12", "T11")))
        .hasMessageContaining("line 2001: time is before");
  }

  @Test
  void aFileOfAnotherFormatIsRefusedByName() {
    Map.of(
            "[" + REGISTER + "]",
            "a JSON array",
            "[\n" + REGISTER + ",\n" + AUTHORIZE + "\n]",
            "a JSON array",
            REGISTER.replace("{", "{\n"),
            "continues on the next line",
            "client,time,op\n",
            "does not start with '{'")
        .forEach(
            (text, cause) ->
                assertThatThrownBy(() -> importText(text))
                    .hasMessageContainingAll("line 1: ", cause));
  }

  private List<ByteString> importText(String text) throws IOException {
    ClusterSpec spec = ClusterSpec.createLoopback(4, 1, 2, List.of(4), 1);
    return new RecordImporter(
            Files.writeString(directory.resolve("records.jsonl"), text),
            spec,
            /* hasNewOperators= */ false,
            Files.createTempDirectory(directory, "staging"),
            1_600_000_000_000L,
            _ -> {})
        .importFile(Decryption.NONE);
  }
}
