package io.cordon.gateway;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.RevokedReceipt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked receipts of each client, kept in a JSON Lines file across restarts. It is
 * thread-safe.
 */
final class RevokedReceipts implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevokedReceipts.class);

  private final Map<Integer, Set<RevokedReceipt>> receiptsByClient = new HashMap<>();
  private final JsonLineWriter writer;

  RevokedReceipts(Path file) throws IOException {
    writer = new JsonLineWriter(file, /* durable= */ true, Integer.MAX_VALUE);
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      lines.filter(line -> !line.isBlank()).forEach(line -> loadLine(file, line));
    }
    if (Files.size(file) > 0) {
      writer.appendLine(new byte[] {'\n'}); // A crash may have left an incomplete line.
    }
  }

  void addReceipt(RevokedReceipt receipt) {
    indexReceipt(receipt);
    writer.appendLine(Json.encodeTree(formatReceipt(receipt)));
  }

  /**
   * Returns up to {@code limit} of the client's receipts from index {@code offset}, oldest first.
   */
  synchronized ObjectNode formatPage(int clientId, int offset, int limit) {
    Set<RevokedReceipt> receipts = receiptsByClient.getOrDefault(clientId, Set.of());
    ObjectNode page = Json.createObject().put("total_count", receipts.size());
    ArrayNode entries = page.putArray("revoked_receipts");
    receipts.stream()
        .skip(offset)
        .limit(limit)
        .forEach(receipt -> entries.add(formatReceipt(receipt)));
    return page;
  }

  synchronized long countReceipts() {
    return receiptsByClient.values().stream().mapToLong(Set::size).sum();
  }

  @Override
  public void close() {
    writer.close();
  }

  private synchronized void indexReceipt(RevokedReceipt receipt) {
    receiptsByClient.computeIfAbsent(receipt.client(), _ -> new LinkedHashSet<>()).add(receipt);
  }

  private void loadLine(Path file, String line) {
    try {
      ObjectNode json = Json.parseObject(line.getBytes(StandardCharsets.ISO_8859_1));
      indexReceipt(
          new RevokedReceipt(
              json.required("client").asInt(),
              ByteString.fromHex(json.required("request_id").asText()),
              json.required("object").asInt(),
              json.required("height").asLong()));
    } catch (IllegalArgumentException e) {
      LOGGER.warn("skipping an incomplete line of {}: {}", file, e.getMessage());
    }
  }

  private static ObjectNode formatReceipt(RevokedReceipt receipt) {
    return Json.createObject()
        .put("client", receipt.client())
        .put("request_id", ReceiptJson.formatRequestId(receipt.requestId()))
        .put("object", receipt.object())
        .put("height", receipt.height());
  }
}
