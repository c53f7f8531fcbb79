package io.cordon.client.audit;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.QuarantineChange;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that quarantined hosts have no copy, and that quarantines keep their limits. */
final class QuarantineAuditor {
  private static final String PROMISE = "quarantine";
  private static final int MAX_DOMAIN_COUNT = 3;
  private static final long MAX_DURATION_MS = 24 * 3_600_000;

  private final Consumer<Finding> findings;

  /** Without their end times and reasons, which an extension replaces. */
  private final Set<Quarantine> quarantines = new HashSet<>();

  private final BitSet reportedHosts = new BitSet();

  QuarantineAuditor(Consumer<Finding> findings) {
    this.findings = findings;
  }

  void applyChange(ManagementRecord record, Roster roster) {
    QuarantineChange change = record.getQuarantineChange();
    Quarantine quarantine = change.getQuarantine();
    String subject = "a quarantine in domain " + roster.getDomain(quarantine.getDomain()).getName();
    long remainingMs = quarantine.getEndTimeMs() - record.getLogTimeMs();
    Quarantine key = quarantine.toBuilder().clearEndTimeMs().clearReason().build();
    if (!change.getStarted()) {
      quarantines.remove(key);
      if (change.getCause() == Cause.CAUSE_EXPIRED && remainingMs > 0) {
        addFinding("%s expired %d ms early".formatted(subject, remainingMs));
      }
      return;
    }
    quarantines.add(key);
    if (remainingMs > MAX_DURATION_MS) {
      addFinding("%s lasts %d ms, limit %d".formatted(subject, remainingMs, MAX_DURATION_MS));
    }
    if (quarantines.stream().map(Quarantine::getDomain).distinct().count() > MAX_DOMAIN_COUNT) {
      addFinding("%s exceeds the limit of %d domains".formatted(subject, MAX_DOMAIN_COUNT));
    }
  }

  /** {@code loads} has the objects of each host's members and learners. */
  void checkLoads(int[] loads, Roster roster, long commitIndex) {
    for (int host = 0; !quarantines.isEmpty() && host < loads.length; host++) {
      if (loads[host] > 0 && isQuarantined(host, roster) && !reportedHosts.get(host)) {
        reportedHosts.set(host);
        addFinding(
            "the quarantined host %s has a replica at commit %d"
                .formatted(roster.getHost(host).getName(), commitIndex));
      }
    }
  }

  boolean isQuarantined(int host, Roster roster) {
    for (Quarantine other : quarantines) {
      if (other.getDomain() == roster.getDomainOf(host)
          && (!other.hasHost() || other.getHost() == host || roster.isStandby(other.getHost()))) {
        return true;
      }
    }
    return false;
  }

  private void addFinding(String detail) {
    findings.accept(new Finding(PROMISE, null, detail));
  }
}
