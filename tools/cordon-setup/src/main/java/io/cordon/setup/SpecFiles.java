package io.cordon.setup;

import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Parses YAML and CSV files into {@link SpecValue}s. */
final class SpecFiles {
  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final int MAX_DEPTH = 8;
  private static final Pattern DELIMITER = Pattern.compile("[,;\t]");

  private static final Pattern COMMENT_COLUMN =
      Pattern.compile("(comment|note|remark)s?|description");

  private SpecFiles() {}

  static SpecValue readYaml(Path file) throws InvalidFileException {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(MAX_FILE_BYTES);
    options.setMaxAliasesForCollections(0);
    options.setNestingDepthLimit(MAX_DEPTH);
    String text = TextFiles.readTextWithPlainSpaces(file, MAX_FILE_BYTES);
    try {
      Node root = new Yaml(options).compose(new StringReader(text));
      if (root == null) {
        throw new InvalidFileException(file, "is empty");
      }
      return convertNode(file, "the file", root, root);
    } catch (MarkedYAMLException e) {
      // Such a problem continues the sentence of its context.
      String context =
          String.valueOf(e.getProblem()).startsWith("but ") ? e.getContext() + ", " : "";
      throw new InvalidFileException(
          file, "line " + (e.getProblemMark().getLine() + 1) + ": " + context + e.getProblem());
    } catch (YAMLException e) {
      throw new InvalidFileException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Returns one mapping per row that is not blank. The header's first delimiter applies. */
  static List<SpecValue> readCsv(Path file, String requiredColumn) throws InvalidFileException {
    String text = TextFiles.readTextWithPlainSpaces(file, MAX_FILE_BYTES);
    Matcher delimiter = DELIMITER.matcher(text.strip());
    // Excel names the delimiter on a line of its own.
    text = text.replaceFirst("^sep=[,;\t]", "");
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter.find() ? delimiter.group() : ",")
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(true)
            .get();
    List<String> header = List.of();
    List<SpecValue> rows = new ArrayList<>();
    int line = 1;
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        checkQuotes(file, line, header, record, format.getDelimiterString());
        if (record.stream().anyMatch(cell -> !cell.isBlank())) {
          if (header.isEmpty()) {
            header = record.stream().map(SpecValue::normalizeKey).toList();
            if (!header.contains(requiredColumn)) {
              throw new InvalidFileException(
                  file,
                  "line %d: the first row must be the header, with a column '%s'"
                      .formatted(line, requiredColumn));
            }
          } else if (record.stream().map(SpecValue::normalizeKey).toList().equals(header)) {
            throw new InvalidFileException(file, "line " + line + ": the row repeats the header");
          } else {
            rows.add(convertRow(file, line, header, record));
          }
        }
        line = (int) parser.getCurrentLineNumber() + 1;
      }
    } catch (InvalidFileException e) {
      throw e;
    } catch (IOException | UncheckedIOException e) {
      throw new InvalidFileException(file, "line " + line + ": a quoted value is malformed");
    }
    if (rows.isEmpty()) {
      throw new InvalidFileException(file, "has no rows below a header");
    }
    return rows;
  }

  /**
   * Refuses a value that spans lines and can contain the start of a row. Two unpaired quotes, such
   * as ditto marks, enclose the rows between them, and nothing else validates a comment.
   */
  private static void checkQuotes(
      Path file, int line, List<String> header, CSVRecord record, String delimiter)
      throws InvalidFileException {
    long leadingColumnCount =
        header.stream().takeWhile(COMMENT_COLUMN.asMatchPredicate().negate()).count();
    for (int column = 0; column < record.size(); column++) {
      String cell = record.get(column);
      int lineBreakCount = cell.split("\r\n|\r|\n", -1).length - 1;
      if (lineBreakCount > 0
          && cell.split(delimiter, -1).length > Math.max(1, leadingColumnCount)) {
        throw new InvalidFileException(
            file,
            "line %d: the quote in column %d ends on line %d, so the value may contain rows; remove the quotes, or put the value on one line"
                .formatted(line, column + 1, line + lineBreakCount));
      }
    }
  }

  private static SpecValue convertRow(Path file, int line, List<String> header, CSVRecord record)
      throws InvalidFileException {
    Map<String, SpecValue> fields = new LinkedHashMap<>();
    SpecValue row = new SpecValue(file, line, "the row", null, null, fields);
    for (int column = 0; column < record.size(); column++) {
      if (record.get(column).isBlank()) {
        continue;
      }
      if (column >= header.size() || header.get(column).isEmpty()) {
        throw row.createError("column " + (column + 1) + " has a value but no header");
      }
      if (!COMMENT_COLUMN.matcher(header.get(column)).matches()) {
        addField(
            fields, SpecValue.createScalar(file, line, header.get(column), record.get(column)));
      }
    }
    return row;
  }

  private static SpecValue convertNode(Path file, String name, Node position, Node node)
      throws InvalidFileException {
    int line = position.getStartMark().getLine() + 1;
    if (node instanceof SequenceNode sequence) {
      List<SpecValue> items = new ArrayList<>();
      for (Node item : sequence.getValue()) {
        items.add(convertNode(file, "an entry of " + name, item, item));
      }
      return new SpecValue(file, line, name, null, items, null);
    }
    if (node instanceof MappingNode mapping) {
      Map<String, SpecValue> fields = new LinkedHashMap<>();
      for (NodeTuple entry : mapping.getValue()) {
        Node keyNode = entry.getKeyNode();
        String key = SpecValue.normalizeKey(convertNode(file, "a key", keyNode, keyNode).getText());
        addField(fields, convertNode(file, key, keyNode, entry.getValueNode()));
      }
      return new SpecValue(file, line, name, null, null, fields);
    }
    SpecValue scalar = SpecValue.createScalar(file, line, name, ((ScalarNode) node).getValue());
    if (node.getTag().equals(Tag.NULL) && !scalar.getText().isEmpty()) {
      throw scalar.createError(name + " is null; give a value or remove it");
    }
    return scalar;
  }

  private static void addField(Map<String, SpecValue> fields, SpecValue field)
      throws InvalidFileException {
    if (fields.putIfAbsent(field.name(), field) != null) {
      throw field.createError("key '" + field.name() + "' appears twice");
    }
  }
}
