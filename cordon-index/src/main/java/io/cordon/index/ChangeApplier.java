package io.cordon.index;

import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the blocks of one transaction, with one batch for each kind of statement. */
final class ChangeApplier {
  private static final String CLAIM_CONFLICT =
      """
      ON CONFLICT (prescription_id, pharmacy, claim_id) DO UPDATE
      SET reversed = TRUE, reversed_at_ms = excluded.reversed_at_ms, fill_number = NULL
      WHERE excluded.reversed AND NOT claims.reversed
      """;
  private static final String COUNT_FILLS =
      """
      UPDATE prescriptions SET fills_remaining = fills - unlisted_fill_count - (SELECT COUNT(*)
        FROM claims WHERE claims.prescription_id = prescriptions.prescription_id AND NOT reversed)
      WHERE prescription_id = ?
      """;

  private final Database database;
  private final RowBatch prescriptions = RowBatch.createForPrescriptions();
  private final RowBatch claims = RowBatch.createForClaims(CLAIM_CONFLICT);
  private final List<@Nullable Object[]> registeredIds = new ArrayList<>();
  private final List<@Nullable Object[]> claimedIds = new ArrayList<>();
  private final List<@Nullable Object[]> cancellations = new ArrayList<>();

  ChangeApplier(Database database) {
    this.database = database;
  }

  /** A jar or a later revision can have the same name and other rules. */
  static void checkService(ServiceVersion version) {
    if (!version.getName().equals(PrescriptionService.NAME)
        || !version.getJarDigest().isEmpty()
        || version.getRevision() > PrescriptionService.REVISION) {
      throw new IllegalArgumentException(
          "the cluster runs revision %d of %s '%s', but the index needs the built-in service '%s' up to revision %d; 'cordon changefeed' works for any service"
              .formatted(
                  version.getRevision(),
                  version.getJarDigest().isEmpty() ? "service" : "the service jar",
                  version.getName(),
                  PrescriptionService.NAME,
                  PrescriptionService.REVISION));
    }
  }

  void applyBlocks(List<ChangeBlock> blocks) throws SQLException, IOException {
    HashedRows hashedRows = new HashedRows(database);
    boolean hasHashedRows = !blocks.isEmpty() && hashedRows.hasRows();
    for (Map.Entry<String, PrescriptionUpdate> entry : combineChanges(blocks).entrySet()) {
      String id = entry.getKey();
      PrescriptionUpdate update = entry.getValue();
      Map<String, Object> registration = update.buildRegistration();
      boolean hasUnlistedClaims =
          hasHashedRows && hashedRows.identifyPrescription(id) && registration == null;
      for (Map<String, Object> claim : update.listClaims()) {
        if (!hasUnlistedClaims || !hashedRows.applyClaim(id, claim)) {
          claims.addRow(claim);
        }
      }
      if (registration != null) {
        registeredIds.add(new Object[] {id});
        prescriptions.addRow(registration);
        continue;
      }
      if (!update.listClaims().isEmpty()) {
        claimedIds.add(new Object[] {id});
      }
      if (update.getCancelled() instanceof Boolean cancelled) {
        cancellations.add(new Object[] {cancelled, id});
      }
    }
    executeBatches();
  }

  private void executeBatches() throws SQLException, IOException {
    if (database.executeBatch("DELETE FROM prescriptions WHERE prescription_id = ?", registeredIds)
        > 0) {
      database.executeBatch("DELETE FROM claims WHERE prescription_id = ?", registeredIds);
    }
    prescriptions.insertRows(database);
    claims.insertRows(database);
    int rowCount =
        database.executeBatch(COUNT_FILLS, claimedIds)
            + database.executeBatch(
                "UPDATE prescriptions SET cancelled = ? WHERE prescription_id = ?", cancellations);
    if (rowCount != claimedIds.size() + cancellations.size()) {
      throw new IOException(
          database.getName()
              + " lacks a prescription that the cluster has changed; index a new backup into an empty database");
    }
  }

  /** Sorted ids make neighbouring statements use the same pages. */
  private static Map<String, PrescriptionUpdate> combineChanges(List<ChangeBlock> blocks) {
    PrescriptionCodec codec = new PrescriptionCodec();
    Map<String, PrescriptionUpdate> updatesById = new TreeMap<>();
    for (ChangeBlock block : blocks) {
      checkService(block.getService());
      for (Change change : block.getChangesList()) {
        Map<String, Object> request =
            codec.decodeRequest(change.getRequest().getPayload().toByteArray()).orElseThrow();
        updatesById
            .computeIfAbsent(
                String.valueOf(request.get("prescription_id")), PrescriptionUpdate::new)
            .addChange(
                block,
                change.getRequest().getClient(),
                request,
                codec.decodeResult(change.getResult().toByteArray()));
      }
    }
    return updatesById;
  }
}
