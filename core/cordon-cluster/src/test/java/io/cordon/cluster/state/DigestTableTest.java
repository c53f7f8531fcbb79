package io.cordon.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestTableTest {
  private record Row(PackedDigest digest, long firstField, long secondField) {}

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void tableMatchesAListThroughHashCollisionsRemovalsAndEncoding() {
    List<Row> expectedRows = new ArrayList<>();
    DigestTable table = new DigestTable(2);
    for (int step = 0; step < 5_000; step++) {
      Row added = new Row(drawDigest(), random.nextLong(), random.nextInt(2));
      expectedRows.add(added);
      int row = table.addRow(added.digest());
      table.setField(row, 0, added.firstField());
      table.setBits(row, 1, added.secondField());
      int index = random.nextInt(expectedRows.size());
      if (random.nextInt(100) == 0) {
        expectedRows.subList(0, index + 1).clear();
        table.removeFirstRows(index + 1);
      } else if (random.nextInt(3) == 0) {
        expectedRows.remove(index);
        table.removeRow(index);
      }

      PackedDigest digest = drawDigest();
      int endRow = random.nextInt(expectedRows.size() + 1);
      assertThat(table.findLastRow(digest, endRow))
          .isEqualTo(
              expectedRows.stream().limit(endRow).map(Row::digest).toList().lastIndexOf(digest));
      assertThat(listRows(table)).isEqualTo(expectedRows);
      assertThat(listRows(DigestTable.decodeRows(table.encodeRows(2), 2))).isEqualTo(expectedRows);
    }
  }

  /** Returns one of 81 digests, which have four hashes. */
  private PackedDigest drawDigest() {
    return new PackedDigest(
        random.nextInt(3), random.nextInt(3), random.nextInt(3), random.nextInt(3));
  }

  private static List<Row> listRows(DigestTable table) {
    return IntStream.range(0, table.getRowCount())
        .mapToObj(
            row -> new Row(table.getDigest(row), table.getField(row, 0), table.getField(row, 1)))
        .toList();
  }
}
