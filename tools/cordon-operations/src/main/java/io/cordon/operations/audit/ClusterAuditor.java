package io.cordon.operations.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.DomainExclusion;
import io.cordon.client.History;
import io.cordon.client.audit.Finding;
import io.cordon.client.audit.HistoryAuditor;
import io.cordon.gateway.Json;
import io.cordon.manager.ServiceCatalog;
import io.cordon.operations.Report;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Role;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks P2, P3, P4 and capacity over the certified management history. */
public record ClusterAuditor(CordonClient client, ServiceCatalog catalog, long timeoutMs) {
  private static final long POLL_INTERVAL_MS = 5_000;

  /** Returns the history after {@link #POLL_INTERVAL_MS}. */
  interface HistoryPoll {
    History fetchNextHistory() throws IOException, InterruptedException;
  }

  /** Without {@code key}, the evidence of exclusions is not verified. */
  public Report auditCluster(@Nullable ClientKey key) throws IOException, InterruptedException {
    History history =
        awaitConclusiveHistory(
            client.getCluster().getGenesis(),
            client.fetchHistory(timeoutMs),
            () -> {
              Thread.sleep(POLL_INTERVAL_MS);
              return client.fetchHistory(timeoutMs);
            });
    if (key != null) {
      checkAuditRole(
          client.getCluster(), history.listClients(client.getCluster().getGenesis()), key);
    }
    long logTimeMs = history.state().getLogTimeMs();
    List<Finding> findings =
        new ArrayList<>(
            HistoryAuditor.auditHistory(
                client.getCluster().getGenesis(), history.records(), logTimeMs));
    List<Finding> warnings =
        findings.stream().filter(finding -> !finding.unreadyDomains().isEmpty()).toList();
    findings.removeAll(warnings);
    List<DomainExclusion> exclusions = DomainExclusion.listExclusions(history.state().getChain());
    int verifiedCount = key == null ? 0 : verifyEvidence(key, exclusions, findings);
    ObjectNode report =
        Json.createObject()
            .put("record_count", history.records().size())
            .put("commit_index", history.state().getStatement().getCommitIndex())
            .put("log_time_ms", logTimeMs)
            .put("exclusion_count", exclusions.size())
            .put("verified_exclusion_count", verifiedCount)
            .set("violations", Json.convertToTree(findings));
    report.set("warnings", Json.convertToTree(warnings));
    List<String> lines = new ArrayList<>();
    lines.add(
        "Audited %d certified records, up to %s."
            .formatted(history.records().size(), Instant.ofEpochMilli(logTimeMs)));
    lines.add(
        "Exclusions: %d, with verified evidence: %d%s."
            .formatted(
                exclusions.size(),
                verifiedCount,
                key == null && !exclusions.isEmpty() ? " (evidence needs --key)" : ""));
    warnings.forEach(
        warning -> lines.add("warning: object " + warning.object() + ": " + warning.detail()));
    for (Finding finding : findings) {
      String subject = finding.object() == null ? "" : " of object " + finding.object();
      lines.add("VIOLATION " + finding.promise() + subject + ": " + finding.detail());
    }
    lines.add(
        findings.isEmpty()
            ? "No violation of P2, P3, P4 or capacity."
            : findings.size() + " violations.");
    return new Report(report, lines, findings.isEmpty());
  }

  /**
   * Only records have active times, so the log time since the last one may be a stall. While a
   * finding depends on that time, this polls for a later record, for as long as P4 allows.
   */
  static History awaitConclusiveHistory(Genesis genesis, History first, HistoryPoll poll)
      throws IOException, InterruptedException {
    History history = first;
    for (long waitedMs = 0;
        waitedMs < HistoryAuditor.REPLACEMENT_LIMIT_MS && !isConclusive(genesis, history);
        waitedMs += POLL_INTERVAL_MS) {
      history = poll.fetchNextHistory();
    }
    return history;
  }

  private static boolean isConclusive(Genesis genesis, History history) {
    return history.records().isEmpty()
        || countViolations(genesis, history, history.records().getLast().getLogTimeMs())
            == countViolations(genesis, history, history.state().getLogTimeMs());
  }

  private static long countViolations(Genesis genesis, History history, long endLogTimeMs) {
    return HistoryAuditor.auditHistory(genesis, history.records(), endLogTimeMs).stream()
        .filter(finding -> finding.unreadyDomains().isEmpty())
        .count();
  }

  /** Hosts refuse evidence to any other key, which would be reported as a violation of P3. */
  static void checkAuditRole(ClusterIdentity cluster, Map<Integer, Client> clients, ClientKey key) {
    Client client = clients.get(key.clientId());
    if (client == null || client.getRevoked() || !client.getRolesList().contains(Role.ROLE_AUDIT)) {
      throw new IllegalArgumentException(
          "the key is that of client "
              + key.clientId()
              + ", which is revoked or lacks the audit role");
    }
    if (!key.isValidFor(cluster, client)) {
      throw new IllegalArgumentException(
          "the key is not the current one of client " + key.clientId() + "; give that with --key");
    }
  }

  /** Verifies every exclusion and returns how many are valid. */
  private int verifyEvidence(
      ClientKey key, List<DomainExclusion> exclusions, List<Finding> findings) throws IOException {
    RecordChecker checker = new RecordChecker(client.getCluster(), catalog);
    int verifiedCount = 0;
    for (DomainExclusion exclusion : exclusions) {
      try {
        checker.exportExclusion(client, key, exclusion, timeoutMs);
        verifiedCount++;
      } catch (RecordChecker.UndecidedRecordException e) {
        throw e;
      } catch (IOException e) {
        findings.add(new Finding("P3", null, "epoch " + exclusion.epoch() + ": " + e.getMessage()));
      }
    }
    return verifiedCount;
  }
}
