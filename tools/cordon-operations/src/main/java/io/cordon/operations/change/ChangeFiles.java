package io.cordon.operations.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.ChangeFile;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.setup.ChangeParts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The JSON file that carries an operator change from signer to signer. */
public final class ChangeFiles {
  /** Exceeds the indented JSON for the most clients that a cluster can enrol. */
  private static final int MAX_FILE_BYTES = 64 << 20;

  /** A longer change gets a summary of its actions. */
  private static final int MAX_UNSUMMARIZED_ACTIONS = 20;

  private ChangeFiles() {}

  /** Returns at least one part. */
  public static List<SignedOperatorChange> readParts(Path file) throws InvalidFileException {
    if (file.toString().matches("(?i).*\\.ya?ml")) {
      throw new InvalidFileException(file, "is YAML; run 'cordon change prepare' on it first");
    }
    ChangeFile content =
        JsonFiles.readMessage(file, MAX_FILE_BYTES, ChangeFile.newBuilder()).build();
    List<SignedOperatorChange> parts = new ArrayList<>(content.getFurtherPartsList());
    parts.addFirst(
        SignedOperatorChange.newBuilder()
            .setChange(content.getChange())
            .addAllSignatures(content.getSignaturesList())
            .build());
    for (SignedOperatorChange part : parts) {
      checkActions(file, part);
    }
    return parts;
  }

  public static void writeParts(Path file, List<SignedOperatorChange> parts) throws IOException {
    JsonFiles.writeMessage(
        file,
        ChangeFile.newBuilder()
            .setChange(parts.getFirst().getChange())
            .addAllSignatures(parts.getFirst().getSignaturesList())
            .addAllFurtherParts(parts.subList(1, parts.size()))
            .build(),
        "rw-r--r--");
  }

  private static void checkActions(Path file, SignedOperatorChange change)
      throws InvalidFileException {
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
  }

  private static List<ByteString> listNewKeys(OperatorAction action) {
    if (action.hasSetResponders() || action.hasSetRegistrars()) {
      return (action.hasSetResponders() ? action.getSetResponders() : action.getSetRegistrars())
          .getPublicKeysList();
    }
    if (action.hasAddHost()) {
      return List.of(action.getAddHost().getHost().getPublicKey());
    }
    return ClientActions.findClient(action)
        .filter(client -> !client.getRevoked())
        .map(client -> List.of(client.getPublicKey()))
        .orElse(action.getSetOperators().getPublicKeysList());
  }

  /** Writes an unsigned change. It never replaces a file, which may hold signatures. */
  public static Report writeUnsignedChange(Path file, OperatorChange change) throws IOException {
    checkAbsent(file);
    List<OperatorChange> parts = ChangeParts.splitChange(change);
    writeParts(
        file,
        parts.stream()
            .map(part -> SignedOperatorChange.newBuilder().setChange(part).build())
            .toList());
    List<String> lines = describeParts(parts);
    lines.add("Wrote " + file + "; next, operators run 'cordon change sign' on it.");
    return new Report(
        Json.createObject()
            .put("sequence", change.getSequence())
            .put("action_count", change.getActionsCount())
            .put("file", file.toString()),
        lines,
        /* successful= */ true);
  }

  public static void checkAbsent(Path file) throws InvalidFileException {
    if (FileChecks.isPresent(file)) {
      throw new InvalidFileException(file, "already exists");
    }
  }

  /** Shows every signed field. Many actions are then counted, so that an unusual one stands out. */
  public static List<String> describeParts(List<OperatorChange> parts) {
    List<String> lines = new ArrayList<>();
    Map<String, Integer> countsByKind = new TreeMap<>();
    for (OperatorChange part : parts) {
      lines.addAll(describeChange(part, part.getSequence()));
      part.getActionsList()
          .forEach(action -> countsByKind.merge(describeKind(action), 1, Integer::sum));
    }
    if (parts.stream().mapToInt(OperatorChange::getActionsCount).sum() > MAX_UNSUMMARIZED_ACTIONS) {
      lines.add("In total:");
      countsByKind.forEach((kind, count) -> lines.add("  " + count + " x " + kind));
    }
    return lines;
  }

  private static String describeKind(OperatorAction action) {
    return action.getActionCase().name().toLowerCase(Locale.ROOT)
        + ClientActions.findClient(action)
            .map(
                client ->
                    client.getRevoked()
                        ? ", revoked"
                        : " with "
                            + Stream.concat(
                                    client.getRolesList().stream(),
                                    client.getServiceRolesList().stream())
                                .toList())
            .orElse("");
  }

  public static ObjectNode formatAction(OperatorAction action) {
    return Json.parseObject(JsonFiles.formatMessage(action).getBytes(UTF_8));
  }

  /** Shows every signed field. */
  static List<String> describeChange(OperatorChange change, long sequence) {
    List<String> lines = new ArrayList<>(List.of("Change " + sequence + ":"));
    if (sequence != change.getSequence()) {
      lines.add("  prepared as change " + change.getSequence());
    }
    for (OperatorAction action : change.getActionsList()) {
      lines.add("  " + formatAction(action));
      if (!action.getSetService().getJarDigest().isEmpty()) {
        lines.add(
            "    sha256sum of the jar: "
                + Digests.formatHex(action.getSetService().getJarDigest()));
      }
    }
    if (change.getExpiryMs() != 0) {
      lines.add("  valid until " + Instant.ofEpochMilli(change.getExpiryMs()));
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
          "  allow_loss_of_objects: the removed hosts may have the last copies, or f domains all copies, of objects "
              + change.getAllowLossOfObjectsList());
    }
    return lines;
  }
}
