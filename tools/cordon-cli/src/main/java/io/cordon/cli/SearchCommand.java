package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import io.cordon.index.Database;
import io.cordon.index.SearchQuery;
import io.cordon.operations.TextTable;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "search",
    sortOptions = false,
    description =
        "List a patient's prescriptions, or claims, from the tables of 'cordon index', and say how fresh they are. All given conditions apply.")
final class SearchCommand implements Callable<Integer> {
  private static final List<String> PRESCRIPTION_COLUMNS =
      List.of(
          "prescription_id",
          "drug_code",
          "quantity_per_fill",
          "fills",
          "fills_remaining",
          "cancelled",
          "registered_at_ms",
          "expires_at_ms");
  private static final List<String> CLAIM_COLUMNS =
      List.of(
          "pharmacy_name",
          "claim_id",
          "prescription_id",
          "patient_id",
          "drug_code",
          "quantity",
          "approved_at_ms",
          "reversed_at_ms");

  /** An id could otherwise look like another, or reverse the columns after it. */
  private static final Pattern INVISIBLE_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]");

  @Mixin DatabaseOptions databaseOptions;

  @Option(
      names = "--patient",
      paramLabel = "ID",
      description = "List this patient's prescriptions.")
  @Nullable String patientId;

  @Option(names = "--pharmacy", paramLabel = "NAME", description = "List this client's claims.")
  @Nullable String pharmacyName;

  @Option(names = "--claim", paramLabel = "ID", description = "List the claims with this id.")
  @Nullable String claimId;

  @Option(
      names = "--prescription",
      paramLabel = "ID",
      description = "List this prescription's claims.")
  @Nullable String prescriptionId;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "Only those registered or claimed from this time, such as 2026-03-01T09:30:00Z.")
  long sinceMs = Long.MIN_VALUE;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Only those registered or claimed up to this time.")
  long untilMs = Long.MAX_VALUE;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List at most the N oldest matches. Default: 10000.")
  int limit = 10_000;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    SearchQuery query =
        new SearchQuery(patientId, pharmacyName, claimId, prescriptionId, sinceMs, untilMs, limit);
    if (query.listsPrescriptions() && patientId == null) {
      throw new IllegalArgumentException("give --patient, --pharmacy, --claim or --prescription");
    } else if (sinceMs > untilMs) {
      throw new IllegalArgumentException("--since is after --until");
    } else if (limit < 1) {
      throw new IllegalArgumentException("--limit is " + limit + ", expected at least 1");
    }
    SearchQuery.Answer answer;
    try (Database database = Database.openForReading(databaseOptions.location)) {
      answer = query.runSearch(database);
    }
    long ageMs = Math.max(0, System.currentTimeMillis() - answer.completeUntilMs());
    ObjectNode report =
        Json.createObject()
            .put("complete_until_ms", answer.completeUntilMs())
            .put("age_ms", ageMs)
            .put("truncated", answer.truncated());
    report.set("matches", Json.convertToTree(answer.matches()));
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: %d%s. The index is complete until %s, %.1f s ago."
            .formatted(
                query.listsPrescriptions() ? "Prescriptions" : "Claims",
                answer.matches().size(),
                answer.truncated() ? ", and MORE beyond --limit" : "",
                Instant.ofEpochMilli(answer.completeUntilMs()),
                ageMs / 1e3));
    lines.addAll(
        formatTable(
            query.listsPrescriptions() ? PRESCRIPTION_COLUMNS : CLAIM_COLUMNS, answer.matches()));
    output.printReport(report, lines);
    return CordonCommand.EXIT_SUCCESS;
  }

  private static List<String> formatTable(List<String> columns, List<Map<String, Object>> rows) {
    TextTable table =
        new TextTable(
            columns.stream()
                .map(
                    column ->
                        column
                            .replaceAll("_(id|name|at_ms)$", "")
                            .replace('_', ' ')
                            .toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
    rows.forEach(
        row -> table.addRow(columns.stream().map(column -> formatCell(row, column)).toArray()));
    return table.formatLines();
  }

  private static Object formatCell(Map<String, Object> row, String column) {
    Object value = row.getOrDefault(column, "");
    return column.endsWith("_at_ms") && value instanceof Long timeMs
        ? Instant.ofEpochMilli(timeMs)
        : INVISIBLE_CHARACTER
            .matcher(value.toString())
            .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
  }
}
