package io.cordon.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  private final ObjectNode report = Json.createObject().put("certified", true);
  private final ArrayNode groups = report.putArray("groups");

  @Test
  void aLongListShowsOnlyTheObjectsThatLackACopy() {
    for (int object = 0; object < 30; object++) {
      addGroup(3);
    }
    assertThat(formatLines(/* showMembers= */ false)).contains("Copies: complete.");
    addGroup(2);
    assertThat(formatLines(/* showMembers= */ false))
        .contains("Copies: INCOMPLETE for 1 of 31 objects.")
        .filteredOn(line -> line.contains("d00-h00"))
        .containsExactly("30 30 0 0 1/1 1 2/3 d00-h00");
  }

  @Test
  void aSelectedObjectListsItsLearners() {
    ArrayNode learners = addGroup(2).putArray("learners");
    learners.addObject().put("host", "d01-h00").put("complete", true);
    learners.addObject().put("host", "d02-h00").put("complete", false);
    assertThat(formatLines(/* showMembers= */ true))
        .containsSequence("LEARNER COPY", "d01-h00 complete", "d02-h00 incomplete");
  }

  @Test
  void aLongListOfObjectsIsAbbreviated() {
    addGroup(3).put("shard_objects", "0,3,6,9,12,15,18,21,24,27,30,33,36,39,42,45");

    assertThat(formatLines(/* showMembers= */ false))
        .contains("0 0,3,6,9,12,15,18,21,...,45 0 0 1/1 1 3/3 d00-h00");
  }

  private ObjectNode addGroup(int completeCopyCount) {
    ObjectNode group = groups.addObject();
    group
        .put("shard", groups.size() - 1)
        .put("shard_objects", groups.size() - 1)
        .put("view", 0)
        .put("height", 0)
        .put("quorum", 1)
        .put("target_replica_count", 1)
        .put("copy_count", 3)
        .put("complete_copy_count", completeCopyCount)
        .put("copies_complete", completeCopyCount == 3);
    group.putArray("members").addObject().put("host", "d00-h00");
    return group;
  }

  private List<String> formatLines(boolean showMembers) {
    return StatusText.formatReport(report, showMembers).stream()
        .map(line -> line.strip().replaceAll(" +", " "))
        .toList();
  }
}
