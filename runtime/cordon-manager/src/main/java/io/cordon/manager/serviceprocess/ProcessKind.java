package io.cordon.manager.serviceprocess;

/** The JVMs in which jars run. A parent has at most one of each, from its first use on. */
enum ProcessKind {
  /**
   * Replays heights of releases up to 0.3.0, with random identity hashes and only a {@link
   * TraceAgent}.
   */
  RELEASE_0_3,

  /** Replays heights of release 0.4.0, with that release's patch of the JDK. */
  RELEASE_0_4,

  /**
   * Runs new heights under containment version 0, whose results can depend on the JVM options that
   * the hosts have in common. It has the options of {@link #RELEASE_0_4}.
   */
  CONTAINMENT_VERSION_0,

  CURRENT;

  static ProcessKind selectKind(ServiceCode code) {
    return switch (code.ruleSet()) {
      case RELEASE_0_3 -> RELEASE_0_3;
      case RELEASE_0_4 -> RELEASE_0_4;
      case CURRENT -> code.containmentVersion() == 0 ? CONTAINMENT_VERSION_0 : CURRENT;
    };
  }
}
