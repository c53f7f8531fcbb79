package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JSON file that carries an operator change from signer to signer. */
final class ChangeFiles {
  /** Indented JSON is less than 32 times as large as the binary encoding of a change. */
  private static final int MAX_FILE_BYTES = 32 * Limits.MAX_OPERATOR_CHANGE_BYTES;

  private ChangeFiles() {}

  static SignedOperatorChange readChange(Path file) throws InvalidFileException {
    if (file.toString().matches("(?i).*\\.ya?ml")) {
      throw new InvalidFileException(file, "is YAML; run 'cordon change prepare' on it first");
    }
    SignedOperatorChange change =
        JsonFiles.readMessage(file, MAX_FILE_BYTES, SignedOperatorChange.newBuilder()).build();
    if (change.getChange().getActionsCount() == 0) {
      throw new InvalidFileException(file, "change.actions is empty");
    }
    for (int index = 0; index < change.getChange().getActionsCount(); index++) {
      if (!listNewKeys(change.getChange().getActions(index)).stream()
          .allMatch(Ed25519::isValidPublicKey)) {
        throw new InvalidFileException(
            file,
            "action "
                + index
                + " has a weak key or a private key, expected the public key that cordon keygen prints");
      }
    }
    return change;
  }

  private static List<ByteString> listNewKeys(OperatorAction action) {
    if (action.hasAddHost()) {
      return List.of(action.getAddHost().getHost().getPublicKey());
    }
    return action.hasPutClient() && !action.getPutClient().getRevoked()
        ? List.of(action.getPutClient().getPublicKey())
        : action.getSetOperators().getPublicKeysList();
  }

  /** Writes an unsigned change. It never replaces a file, which may hold signatures. */
  static void writeUnsignedChange(Path file, OperatorChange change, OutputOptions output)
      throws IOException {
    if (Files.exists(file)) {
      throw new InvalidFileException(file, "already exists");
    }
    JsonFiles.writeMessage(
        file, SignedOperatorChange.newBuilder().setChange(change).build(), "rw-r--r--");
    List<String> lines = describeChange(change);
    lines.add("Wrote " + file + "; next, operators run 'cordon change sign' on it.");
    output.printReport(
        Json.createObject()
            .put("sequence", change.getSequence())
            .put("action_count", change.getActionsCount())
            .put("file", file.toString()),
        lines);
  }

  static ObjectNode formatAction(OperatorAction action) {
    return Json.parseObject(JsonFiles.formatMessage(action).getBytes(UTF_8));
  }

  /** Shows every signed field. */
  static List<String> describeChange(OperatorChange change) {
    List<String> lines = new ArrayList<>(List.of("Change " + change.getSequence() + ":"));
    for (OperatorAction action : change.getActionsList()) {
      lines.add("  " + formatAction(action));
      if (!action.getSetService().getJarDigest().isEmpty()) {
        lines.add(
            "    sha256sum of the jar: "
                + Digests.formatHex(action.getSetService().getJarDigest()));
      }
    }
    if (change.hasPreviousRetentionMs()) {
      lines.add(
          "  previous_retention_ms: entries that expired over %d ms ago are deleted; this must be the retention in force"
              .formatted(change.getPreviousRetentionMs()));
    }
    if (change.getAllowStall()) {
      lines.add("  allow_stall: the cluster may stop until the added or moved hosts have started");
    }
    if (change.getAllowLossOfObjectsCount() > 0) {
      lines.add(
          "  allow_loss_of_objects: the removed hosts may have the last copies of objects "
              + change.getAllowLossOfObjectsList());
    }
    return lines;
  }
}
