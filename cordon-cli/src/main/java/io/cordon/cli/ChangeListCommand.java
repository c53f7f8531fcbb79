package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.OperatorSignature;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "List the certified operator changes with their times, signers and outcomes.")
final class ChangeListCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin HistoryOptions history;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClusterIdentity cluster = genesis.readIdentity();
    OperatorPolicy policy = cluster.getGenesis().getOperators();
    ObjectNode report = Json.createObject();
    ArrayNode entries = report.putArray("changes");
    List<String> lines = new ArrayList<>();
    for (ManagementRecord record : history.fetchHistory(genesis).records()) {
      if (!record.hasOperatorChange()) {
        continue;
      }
      OperatorChange change = record.getOperatorChange().getChange().getChange();
      long sequence = ChangeLedgers.getRecordedSequence(record.getOperatorChange());
      String error = record.getOperatorChange().getError();
      Map<Integer, String> signers =
          listSigners(cluster, policy, record.getOperatorChange().getChange());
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
    output.printReport(report, lines);
    return CordonCommand.EXIT_SUCCESS;
  }

  /**
   * Returns public keys by index. The log records invalid signatures too, if enough others are
   * valid.
   */
  private static Map<Integer, String> listSigners(
      ClusterIdentity cluster, OperatorPolicy policy, SignedOperatorChange change) {
    ByteString digest = MessageDigests.hashOperatorChange(change.getChange());
    Map<Integer, String> signers = new TreeMap<>();
    for (OperatorSignature signature : change.getSignaturesList()) {
      int index = signature.getKeyIndex();
      if (index >= 0
          && index < policy.getPublicKeysCount()
          && cluster.isValidSignature(
              policy.getPublicKeys(index),
              Purpose.OPERATOR_CHANGE,
              digest,
              signature.getSignature())) {
        signers.put(
            index, Base64.getEncoder().encodeToString(policy.getPublicKeys(index).toByteArray()));
      }
    }
    return signers;
  }
}
