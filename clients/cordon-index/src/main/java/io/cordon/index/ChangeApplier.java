package io.cordon.index;

import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the blocks of one transaction, with one batch for each kind of statement. */
final class ChangeApplier {
  /** It matches only an approved claim, and leaves that unchanged unless it is a reversal. */
  private static final String UPDATE_CLAIM =
      """
      UPDATE claims SET reversed = ?, reversed_at_ms = ?, fill_number = CASE WHEN NOT ? THEN fill_number END
      WHERE prescription_id = ? AND pharmacy = ? AND claim_id = ? AND NOT reversed AND partial_claim_id IS
      """;

  private static final List<String> UPDATE_CLAIM_PARAMETERS =
      List.of("reversed", "reversed_at_ms", "reversed", "prescription_id", "pharmacy", "claim_id");

  private final Database database;
  private final RowBatch prescriptions = RowBatch.createForPrescriptions();
  private final RowBatch claims = RowBatch.createForClaims("ON CONFLICT DO NOTHING");
  private final List<@Nullable Object[]> registeredIds = new ArrayList<>();
  private final List<@Nullable Object[]> cancellations = new ArrayList<>();

  private final List<@Nullable Object[]> transfers = new ArrayList<>();

  /** Those of reversals and rebills. */
  private final List<Map<String, Object>> possiblyStoredClaims = new ArrayList<>();

  /** Counting a prescription's claims again would read up to 100,000 rows. */
  private final Map<String, Integer> fillDeltasById = new LinkedHashMap<>();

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
      if (registration != null) {
        registeredIds.add(new Object[] {id});
        prescriptions.addRow(registration);
        update.listClaims().forEach(claims::addRow);
        continue;
      }
      for (Map<String, Object> claim : update.listClaims()) {
        fillDeltasById.putIfAbsent(id, 0);
        if (PrescriptionUpdate.isNewClaim(claim)) {
          addClaim(claim);
        } else if (!hasUnlistedClaims || !hashedRows.applyClaim(id, claim)) {
          possiblyStoredClaims.add(claim);
        }
      }
      if (update.isTransferred()) {
        transfers.add(new @Nullable Object[] {update.getAssignedPharmacy(), id});
      }
      if (update.getCancelled() instanceof Boolean cancelled) {
        cancellations.add(new Object[] {cancelled, id});
      }
    }
    executeBatches();
  }

  private void addClaim(Map<String, Object> claim) {
    claims.addRow(claim);
    addFills(claim, PrescriptionUpdate.holdsFill(claim) ? -1 : 0);
  }

  private void addFills(Map<String, Object> claim, int fillCount) {
    fillDeltasById.merge(String.valueOf(claim.get("prescription_id")), fillCount, Integer::sum);
  }

  private static boolean isReversed(Map<String, Object> claim) {
    return Boolean.TRUE.equals(claim.get("reversed"));
  }

  private void updateStoredClaims() throws SQLException {
    List<Map<String, Object>> withoutFill =
        updateClaims(possiblyStoredClaims, /* holdsFill= */ true);
    updateClaims(withoutFill, /* holdsFill= */ false).forEach(this::addClaim);
  }

  /** Returns the {@code candidates} that match no stored claim of the given kind. */
  private List<Map<String, Object>> updateClaims(
      List<Map<String, Object>> candidates, boolean holdsFill) throws SQLException {
    List<@Nullable Object[]> rows = new ArrayList<>();
    candidates.forEach(claim -> rows.add(RowBatch.selectValues(claim, UPDATE_CLAIM_PARAMETERS)));
    int[] rowCounts = database.executeBatch(UPDATE_CLAIM + (holdsFill ? "NULL" : "NOT NULL"), rows);
    List<Map<String, Object>> unmatched = new ArrayList<>();
    for (int index = 0; index < rowCounts.length; index++) {
      Map<String, Object> claim = candidates.get(index);
      if (rowCounts[index] == 0) {
        unmatched.add(claim);
      } else if (holdsFill && isReversed(claim)) {
        addFills(claim, 1);
      }
    }
    return unmatched;
  }

  private int updateRows(String sql, List<@Nullable Object[]> rows) throws SQLException {
    return Arrays.stream(database.executeBatch(sql, rows)).sum();
  }

  private void executeBatches() throws SQLException, IOException {
    if (updateRows("DELETE FROM prescriptions WHERE prescription_id = ?", registeredIds) > 0) {
      updateRows("DELETE FROM claims WHERE prescription_id = ?", registeredIds);
    }
    prescriptions.insertRows(database);
    updateStoredClaims();
    claims.insertRows(database);
    List<@Nullable Object[]> fillDeltas = new ArrayList<>();
    fillDeltasById.forEach((id, delta) -> fillDeltas.add(new Object[] {delta, id}));
    int rowCount =
        updateRows(
                "UPDATE prescriptions SET fills_remaining = fills_remaining + ? WHERE prescription_id = ?",
                fillDeltas)
            + updateRows(
                "UPDATE prescriptions SET cancelled = ? WHERE prescription_id = ?", cancellations)
            + updateRows(
                "UPDATE prescriptions SET assigned_pharmacy = ? WHERE prescription_id = ?",
                transfers);
    if (rowCount != fillDeltas.size() + cancellations.size() + transfers.size()) {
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
