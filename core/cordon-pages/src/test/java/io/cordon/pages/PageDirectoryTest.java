package io.cordon.pages;

import static io.cordon.pages.TestStates.applyRandomWrites;
import static io.cordon.pages.TestStates.assertVersionsIntact;
import static io.cordon.pages.TestStates.buildState;
import static io.cordon.pages.TestStates.encodeKey;
import static io.cordon.pages.TestStates.retainLastVersions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.execution.NodeCache;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateReadException;
import io.cordon.execution.StoredStates;
import io.cordon.storage.StateDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageDirectoryTest {
  private static final int KEY_COUNT = 8_000;

  @TempDir Path directory;

  private long countFileBytes() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }

  @Test
  void diskUseStaysUnderOneAndAHalfTimesTheStatesWhileTheyAreRewritten() throws IOException {
    Random random = new Random(1);
    ObjectState[] states = new ObjectState[8];
    Arrays.fill(states, buildState(KEY_COUNT));
    try (PageDirectory pages = new PageDirectory(new StateDirectories(directory), 1 << 20)) {
      for (int step = 0; step < 400; step++) {
        int id = step % states.length;
        states[id] =
            new StoredStates(pages.openStore(id), new NodeCache(0))
                .writeState(applyRandomWrites(states[id], random, KEY_COUNT, 30));
        retainLastVersions(pages.openStore(id), 1);
        do {
          assertThat(countFileBytes())
              .isLessThan(Arrays.stream(states).mapToLong(ObjectState::getByteCount).sum() * 3 / 2);
        } while (pages.runCompactionStep());
      }
    }
    try (PageDirectory pages = new PageDirectory(new StateDirectories(directory), 0)) {
      for (int id = 0; id < states.length; id++) {
        assertThat(pages.listStoreIds()).hasSize(states.length - id).startsWith((long) id);
        assertThat(pages.openStore(id).listRoots()).containsExactly(states[id].getRoot());
        assertVersionsIntact(pages.openStore(id));
        pages.deleteStore(id);
      }
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aBusyHostKeepsMoreButBoundedGarbageAndFreesItAfterwards() throws IOException {
    ObjectState state = buildState(KEY_COUNT);
    try (PageDirectory pages = new PageDirectory(new StateDirectories(directory), 1 << 20)) {
      pages.setBusy(true);
      StoredStates states = new StoredStates(pages.openStore(0), new NodeCache(0));
      int passCount = 0;
      for (int step = 0; passCount < 2 || pages.getFileBytes() < 2 * state.getByteCount(); step++) {
        assertThat(step).isLessThan(200);
        state = states.writeState(applyRandomWrites(state, new Random(step), KEY_COUNT, 100));
        retainLastVersions(pages.openStore(0), 1);
        double ratio = (double) pages.getFileBytes() / state.getByteCount();
        if (runDueCompaction(pages)) {
          assertThat(ratio).isBetween(2.2, 2.4);
          passCount++;
        }
      }

      pages.setBusy(false);

      assertThat(runDueCompaction(pages)).isTrue();
      assertThat(countFileBytes()).isLessThan(state.getByteCount() * 3 / 2);
    }
  }

  private static boolean runDueCompaction(PageDirectory pages) throws IOException {
    int stepCount = 0;
    while (pages.runCompactionStep()) {
      stepCount++;
    }
    return stepCount > 0;
  }

  @Test
  void readersGetRightAnswersDuringWritesCompactionAndEviction() throws Exception {
    ObjectState expected = buildState(KEY_COUNT);
    AtomicBoolean finished = new AtomicBoolean();
    try (PageDirectory pages = new PageDirectory(new StateDirectories(directory), 20_000);
        ExecutorService executor = Executors.newFixedThreadPool(2)) {
      FilePageStore store = pages.openStore(-1);
      StoredStates states = new StoredStates(store, new NodeCache(50_000));
      ObjectState pinned = states.writeState(expected);
      Runnable reader =
          () -> {
            for (int key = 0; !finished.get(); key = (key + 1) % KEY_COUNT) {
              assertThat(pinned.findValue(encodeKey(key), 0)).contains(new byte[200]);
            }
          };
      List<Future<?>> readers = List.of(executor.submit(reader), executor.submit(reader));
      try {
        ObjectState state = pinned;
        for (int step = 0; step < 100; step++) {
          expected = applyRandomWrites(expected, new Random(step), KEY_COUNT, 50);
          state = states.writeState(applyRandomWrites(state, new Random(step), KEY_COUNT, 50));
          store.runCompactionStep(store.getLiveBytes());
          if (step > 0) {
            store.deleteVersion(store.listRoots().get(1));
          }
        }
      } finally {
        finished.set(true);
      }
      for (Future<?> future : readers) {
        future.get();
      }
      assertThat(store.listRoots()).containsExactly(pinned.getRoot(), expected.getRoot());
      assertVersionsIntact(store);
    }
  }

  @Test
  void anInterruptedReadDoesNotCloseTheStore() throws IOException {
    try (PageDirectory pages = new PageDirectory(new StateDirectories(directory), 0)) {
      ObjectState state =
          new StoredStates(pages.openStore(0), new NodeCache(0)).writeState(buildState(100));
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> state.findValue(encodeKey(1), 0))
          .isInstanceOf(StateReadException.class);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(state.findValue(encodeKey(1), 0)).isPresent();
    }
  }
}
