package io.cordon.pages;

import static io.cordon.pages.TestStates.applyRandomWrites;
import static io.cordon.pages.TestStates.assertVersionsIntact;
import static io.cordon.pages.TestStates.buildState;
import static io.cordon.pages.TestStates.retainLastVersions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateImporter;
import io.cordon.execution.StoredStates;
import io.cordon.fixtures.SimulatedStateDisk;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One copy is the worst case, because a pass then moves a large part of the host's data. */
class BoundedDiskTest {
  private static final int KEY_COUNT = 160_000;
  private static final long LOG_RESERVE_BYTES = 8 << 20;
  private static final ObjectState INITIAL_STATE = buildState(KEY_COUNT);

  private final SimulatedStateDisk disk = new SimulatedStateDisk();
  private final PageDirectory pages = new PageDirectory(disk, 8 << 20);
  private final Random random = new Random(1);

  @Test
  void aDiskOfTheDocumentedSizeSustainsRewritesOfTheState() throws IOException {
    disk.setCapacityBytes(INITIAL_STATE.getByteCount() * 16 / 10 + LOG_RESERVE_BYTES);
    ObjectState state = INITIAL_STATE;
    for (int step = 0; step < 60; step++) {
      state = writeChanges(state);
      compactFully();
      assertThat(disk.getUsableBytes()).isGreaterThan(pages.getBudget().getReserveBytes());
    }
    assertVersionsIntact(pages.openStore(0));
  }

  @Test
  void versionsThatOutrunCompactionLeaveItEnoughSpace() throws IOException {
    disk.setCapacityBytes(INITIAL_STATE.getByteCount() * 16 / 10 + LOG_RESERVE_BYTES);
    ObjectState state = INITIAL_STATE;
    for (int round = 0; round < 3; round++) {
      try {
        while (true) {
          state = writeChanges(state);
          pages.updateBudget();
        }
      } catch (DiskSpaceException _) {
        assertThat(disk.getUsableBytes()).isGreaterThan(LOG_RESERVE_BYTES);
      }
      compactFully();
      assertThat(disk.getUsableBytes()).isGreaterThan(pages.getBudget().getReserveBytes());
    }
    assertVersionsIntact(pages.openStore(0));
  }

  @Test
  void anImportThatDoesNotFitLeavesTheReserve() throws IOException {
    disk.setCapacityBytes(INITIAL_STATE.getByteCount());
    pages.updateBudget();
    StateImporter importer = new StateImporter(openStates(), INITIAL_STATE.getRoot(), List.of());

    assertThatThrownBy(() -> StateImportTest.fetchParts(importer, INITIAL_STATE, Integer.MAX_VALUE))
        .isInstanceOf(DiskSpaceException.class);
    assertThat(disk.getWrittenBytes())
        .isLessThan(INITIAL_STATE.getByteCount() - pages.getBudget().getReserveBytes());
  }

  /** Changes about 2% of the pages, and keeps the previous version as the snapshot. */
  private ObjectState writeChanges(ObjectState state) throws IOException {
    ObjectState next = openStates().writeState(applyRandomWrites(state, random, KEY_COUNT, 600));
    retainLastVersions(pages.openStore(0), 2);
    return next;
  }

  private void compactFully() throws IOException {
    for (int stepCount = 0; pages.runCompactionStep(); stepCount++) {
      assertThat(stepCount).isLessThan(2_000);
    }
  }

  private StoredStates openStates() throws IOException {
    return new StoredStates(pages.openStore(0), new NodeCache(0));
  }
}
