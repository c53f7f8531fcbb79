package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.Service;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.CachingService;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.execution.ChangeReplayer;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RuleSet;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.ChangeBlock;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Replays an archive's blocks that release 0.4.0 recorded for a jar. */
class LegacyBlockReplayTest extends JarBatchFixture {
  @Test
  void aBlockReplaysUnderTheRulesOfItsRelease() throws Exception {
    containmentVersion = 2;
    ruleSet = RuleSet.RELEASE_0_4;
    installJar(
        """
        static long computeStep(byte[] name) {
          long hash = name[0] == 'h' ? new String(new char[] {956, 103}).hashCode() : 0;
          double sum = name[0] * 0.0;
          return hash + Double.doubleToRawLongBits(Double.longBitsToDouble(0x7ff8000000000001L) + sum);
        }
        """);
    ServiceCatalog catalog = new ServiceCatalog(directory);
    Service current = catalog.findService(version).orElseThrow();
    CachingService legacy =
        (CachingService) catalog.findLegacyService(version, ruleSet).orElseThrow();

    for (ChangeBlock block :
        new ChangeBlock[] {
          recordBlock(legacy, "a", "b"),
          recordBlock(legacy.selectMode(ReplayMode.OPTIMIZED_STRING_HASH), "a", "h")
        }) {
      ChangeReplayer replayer = new ChangeReplayer(cluster.getIdentity(), 0, ObjectState.EMPTY, 0);
      assertThat(block.getChangesCount()).isEqualTo(2);
      assertThatThrownBy(() -> replayer.replayBlock(block, current, _ -> Optional.empty()))
          .isInstanceOf(InvalidMessageException.class);
      assertThatThrownBy(
              () ->
                  replayer.replayBlock(
                      block.toBuilder().clearWritesDigest().build(), current, catalog))
          .isInstanceOf(InvalidMessageException.class);

      replayer.replayBlock(block, current, catalog);

      assertThat(replayer.getHead().getSequence()).isOne();
    }
  }

  private ChangeBlock recordBlock(Service service, String... payloads) {
    ExecutionInput input = createInput(payloads);
    return executor
        .executeBatch(ObjectState.EMPTY, input.entry(), input.batch(), input.clients(), service)
        .changeBlocks()
        .getFirst()
        .block();
  }
}
