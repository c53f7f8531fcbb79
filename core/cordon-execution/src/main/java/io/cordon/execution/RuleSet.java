package io.cordon.execution;

import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ServiceVersion;

/**
 * How a jar's calls are isolated from each other and from the host. A height replays under the
 * rules of the release that ordered it. Those of earlier releases let correct hosts differ.
 */
public enum RuleSet {
  /** Identity hashes are random, and one instance keeps its caches. */
  RELEASE_0_3,

  /** A {@code WeakHashMap} keeps its entries, and the clock and the host reach the JDK's code. */
  RELEASE_0_4,

  CURRENT;

  /** The order hash binds both fields of {@code entry} that this reads. */
  public static RuleSet selectRules(ServiceVersion version, OrderEntry entry) {
    int containmentVersion = version.getContainmentVersion();
    if (version.getJarDigest().isEmpty() || containmentVersion > 2 || entry.getIsolatesRequests()) {
      return CURRENT;
    }
    return entry.getRecordsChanges() || containmentVersion == 2 ? RELEASE_0_4 : RELEASE_0_3;
  }
}
