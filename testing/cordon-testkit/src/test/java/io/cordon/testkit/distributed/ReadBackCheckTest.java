package io.cordon.testkit.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.testkit.check.Violation;
import io.cordon.testkit.load.LoadRunner.ReadBack;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ReadBackCheckTest {
  @Test
  void aSkippedReadBackIsUndecidedUnlessNothingWasWritten() {
    assertThat(listUndecided(10, 0)).extracting(Violation::promise).containsExactly("P1");
    assertThat(listUndecided(10, 10)).isEmpty();
    assertThat(listUndecided(0, 0)).isEmpty();
  }

  private static List<Violation> listUndecided(int writtenCount, int readCount) {
    return AvailabilityChecker.checkReadBack(
            new ReadBack(writtenCount, readCount, readCount, new TreeSet<>()))
        .undecided();
  }
}
