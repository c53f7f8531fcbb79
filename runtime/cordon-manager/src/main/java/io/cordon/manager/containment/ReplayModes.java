package io.cordon.manager.containment;

import io.cordon.execution.CachingService.ReplayMode;

/** Applies the {@link ReplayMode} of the call that runs on this thread. */
final class ReplayModes {
  /** Only containment version 0 initializes this class. */
  private static final class Version0Call {
    static final ThreadLocal<ReplayMode> MODE = new ThreadLocal<>();
  }

  private ReplayModes() {}

  static void applyMode(ReplayMode mode) {
    if (mode == ReplayMode.RAISED_STEP_LIMIT) {
      CallMeter.raiseStepLimit();
    }
    if (CallMeter.getContainmentVersion() == 0) {
      Version0Call.MODE.set(mode);
    }
  }

  /** Releases 0.2.0 and 0.3.0 both ran containment version 0, and their heights are alike. */
  static boolean showsFramesOfRelease02() {
    return CallMeter.getContainmentVersion() == 0
        && Version0Call.MODE.get() != ReplayMode.RELEASE_0_3_FRAMES;
  }
}
