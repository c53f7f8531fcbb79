package io.cordon.consensus;

import java.util.List;
import java.util.Map;

/**
 * A host's own account of its part in the log.
 *
 * @param round the highest round of which the host holds Q blocks
 * @param stallReason why the log does not advance on this host, or empty if it does
 * @param silenceThresholdMs a domain is reported as silent, and the log as stalled, after this time
 * @param silenceMsByDomain for each active domain, the time since its last block arrived here, or
 *     since the start if none has
 */
public record ConsensusStatus(
    Role role,
    long epoch,
    long round,
    long logTimeMs,
    String stallReason,
    long silenceThresholdMs,
    Map<Integer, Long> silenceMsByDomain) {
  /** What the host does in the latest epoch that it knows. */
  public enum Role {
    /** The host is not a standby and follows the epoch chain only. */
    OBSERVER,
    /** The host is a standby that does not count toward a majority yet, after a start. */
    RECOVERING,
    FOLLOWER,
    VALIDATOR
  }

  /** Returns the active domains from which no recent block has arrived, in ascending order. */
  public List<Integer> getSilentDomains() {
    return silenceMsByDomain.entrySet().stream()
        .filter(entry -> entry.getValue() >= silenceThresholdMs)
        .map(Map.Entry::getKey)
        .toList();
  }
}
