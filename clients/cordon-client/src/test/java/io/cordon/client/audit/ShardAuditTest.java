package io.cordon.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Commit 1 moves objects 2 and 3 from shard 0 to shard 2, and commit 2 gives that members. */
class ShardAuditTest {
  private static final int SPLIT_INDEX = 2;
  private static final int CHILD_VIEW_INDEX = 4;

  private final List<ManagementRecord> records = new ArrayList<>();

  ShardAuditTest() {
    ScriptedAuthority authority = new ScriptedAuthority(createCluster(/* capacity= */ 8));
    authority.splitShard(0, ObjectSet.ofRange(2, 4), /* timeMs= */ 1);
    authority.changeView(2, List.of(0, 1, 2, 3), /* timeMs= */ 2);
    for (ManagementRecord record : authority.getHistory()) {
      long timeMs = record.getLogTimeMs();
      records.add(record.toBuilder().setCommitIndex(timeMs).setActiveTimeMs(timeMs).build());
    }
  }

  @Test
  void splitIsNoViolation() {
    assertThat(auditRecords(/* capacity= */ 8)).isEmpty();
  }

  @Test
  void capacityCountsObjects() {
    assertThat(auditRecords(/* capacity= */ 7))
        .hasSize(4)
        .allMatch(detail -> detail.contains("copies of 8 objects"));
  }

  @Test
  void objectsMoveOnlyWithASplitRecord() {
    records.remove(SPLIT_INDEX);

    assertThat(auditRecords(8)).hasSize(2).allMatch(detail -> detail.contains("matching split"));
  }

  @Test
  void childTakesItsObjectsFromItsParent() {
    editRecord(SPLIT_INDEX, record -> record.getShardSplitBuilder().setParent(1));

    assertThat(auditRecords(8)).hasSize(2).allMatch(detail -> detail.contains("matching split"));
  }

  @Test
  void childMayNotShareAnObjectWithItsParent() {
    editChildView(view -> view.setObjectRanges(0, 1));

    assertThat(auditRecords(8))
        .contains("after commit 1, object_ranges do not partition the 8 objects");
  }

  @Test
  void childStartsWithoutMembers() {
    editChildView(view -> view.addMembersBuilder().setHost(4).setReplicaId(99));

    assertThat(auditRecords(8)).containsExactly("shard 2 starts with 1 members, expected none");
  }

  @Test
  void childThatGetsNoMembersViolatesP4() {
    records.removeLast();

    assertThat(auditRecords(8))
        .hasSize(4)
        .allMatch(detail -> detail.endsWith("despite a spare domain (shard 2, objects 2-3)"));
  }

  private static TestCluster createCluster(int capacity) {
    return TestCluster.newBuilder()
        .setDomains(5, 1)
        .setObjects(8, 4)
        .setShardCount(2)
        .setCapacity(capacity)
        .build();
  }

  private void editChildView(Consumer<View.Builder> edit) {
    editRecord(
        CHILD_VIEW_INDEX, record -> edit.accept(record.getViewChangeBuilder().getViewBuilder()));
  }

  private void editRecord(int index, Consumer<ManagementRecord.Builder> edit) {
    ManagementRecord.Builder record = records.get(index).toBuilder();
    edit.accept(record);
    records.set(index, record.build());
  }

  private List<String> auditRecords(int capacity) {
    return HistoryAuditor.auditHistory(
            createCluster(capacity).getGenesis(), records, /* endLogTimeMs= */ 60_000)
        .stream()
        .map(Finding::detail)
        .toList();
  }
}
