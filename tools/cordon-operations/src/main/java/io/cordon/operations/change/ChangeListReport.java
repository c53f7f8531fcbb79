package io.cordon.operations.change;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.History;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The certified operator changes with their times, signers and outcomes. */
public final class ChangeListReport {
  private ChangeListReport() {}

  public static Report buildReport(ClusterIdentity cluster, History history) {
    OperatorPolicy policy = cluster.getGenesis().getOperators();
    ObjectNode report = Json.createObject();
    ArrayNode entries = report.putArray("changes");
    List<String> lines = new ArrayList<>();
    for (ManagementRecord record : history.records()) {
      if (!record.hasOperatorChange()
          || Delegates.isDelegated(record.getOperatorChange().getChange().getChange())) {
        continue;
      }
      OperatorChange change = record.getOperatorChange().getChange().getChange();
      long sequence = ChangeLedgers.getRecordedSequence(record.getOperatorChange());
      String error = record.getOperatorChange().getError();
      Map<Integer, String> signers =
          ChangeSignatures.listSigners(cluster, policy, record.getOperatorChange().getChange());
      ObjectNode entry =
          entries
              .addObject()
              .put("sequence", sequence)
              .put("log_time_ms", record.getLogTimeMs())
              .put("applied", error.isEmpty())
              .put("error", error)
              .put("allow_stall", change.getAllowStall());
      lines.addAll(ChangeFiles.describeChange(change, sequence));
      signers.forEach(
          (index, key) -> {
            entry
                .withArrayProperty("signers")
                .addObject()
                .put("index", index)
                .put("public_key", key);
            lines.add("  signed by operator " + index + ", key " + key);
          });
      Instant time = Instant.ofEpochMilli(record.getLogTimeMs());
      lines.add(error.isEmpty() ? "  applied at " + time : "  refused at " + time + ": " + error);
      for (OperatorAction action : change.getActionsList()) {
        entry.withArrayProperty("actions").add(ChangeFiles.formatAction(action));
        if (error.isEmpty() && action.hasSetOperators()) {
          policy = action.getSetOperators();
        }
      }
    }
    lines.add("Operator changes: " + entries.size() + ".");
    return new Report(report, lines, /* successful= */ true);
  }
}
