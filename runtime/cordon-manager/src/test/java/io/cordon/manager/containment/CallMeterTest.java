package io.cordon.manager.containment;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import io.cordon.execution.RuleSet;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CallMeterTest {
  @Test
  void instrumentingClassesDoesNotCountTowardTheAllocationLimit() throws IOException {
    byte[] bytes;
    try (InputStream input = CallMeter.class.getResourceAsStream("CallInstrumenter.class")) {
      bytes = input.readAllBytes();
    }
    ClassInstrumenter instrumenter = new ClassInstrumenter(Map.of(), 1, RuleSet.CURRENT);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long endBytes = threads.getCurrentThreadAllocatedBytes() + (320 << 20);
    ScopedValue.CallableOp<Boolean, RuntimeException> call =
        () -> {
          while (threads.getCurrentThreadAllocatedBytes() < endBytes) {
            instrumenter.instrumentClass(bytes);
            CallMeter.countSteps(1);
          }
          return true;
        };

    assertThatCode(
            () ->
                CallMeter.meterCall(
                    new ClassFailures(),
                    /* containmentVersion= */ 1,
                    RuleSet.CURRENT,
                    /* isFirstAttempt= */ false,
                    call))
        .doesNotThrowAnyException();
  }
}
