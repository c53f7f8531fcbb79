package io.cordon.operations;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Rows of text with aligned columns. */
public final class TextTable {
  private static final int MAX_OBJECT_LIST_LENGTH = 40;

  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... header) {
    rows.add(List.of(header));
  }

  public void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::formatCell).toList());
  }

  /** Returns a blank line and the table, or nothing if there are no rows below the header. */
  public List<String> formatLines() {
    if (rows.size() == 1) {
      return List.of();
    }
    int[] widths = new int[rows.getFirst().size()];
    Arrays.setAll(widths, i -> rows.stream().mapToInt(row -> row.get(i).length()).max().orElse(0));
    List<String> lines = new ArrayList<>(List.of(""));
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(row.get(i)).repeat(' ', widths[i] - row.get(i).length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines;
  }

  /** Shortens a long list of objects. Cycling group sizes leave a shard no ranges. */
  public static String abbreviateObjects(String objects) {
    return objects.length() <= MAX_OBJECT_LIST_LENGTH
        ? objects
        : objects.substring(0, objects.lastIndexOf(',', MAX_OBJECT_LIST_LENGTH / 2))
            + ",..."
            + objects.substring(objects.lastIndexOf(','));
  }

  /** Formats a JSON array as its elements, and null or an empty value as a dash. */
  public static String formatCell(Object cell) {
    String text = String.valueOf(cell);
    if (cell instanceof JsonNode node) {
      text =
          node.isArray()
              ? node.valueStream().map(JsonNode::asText).collect(Collectors.joining(" "))
              : node.asText("");
    }
    return text.isEmpty() ? "-" : text;
  }
}
