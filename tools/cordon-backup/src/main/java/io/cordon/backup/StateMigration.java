package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceEntries;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.prescriptions.ExpiryMigration;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.setup.ServiceSpec;
import java.util.HashMap;
import java.util.Map;

/** Converts a saved state to the current revision of the built-in service. */
public final class StateMigration {
  private StateMigration() {}

  /** Converts a state of the backup whose newest cluster state is {@code snapshot}. */
  public static ObjectState migrateBackupState(
      ObjectState state, ServiceSpec service, CertifiedSnapshot snapshot) {
    return migrateState(
        ExpiryHorizon.storeMinHorizon(state, snapshot.reader().getConfig()),
        service,
        snapshot.getStatement().getLogTimeMs());
  }

  /**
   * Corrects the expiry times of the entries that revision 0 wrote. In a state of a later revision
   * it only raises them, which repairs the times that the restore of release 0.2.0 computed.
   *
   * @param service the version under which {@code state} was saved at {@code logTimeMs}
   */
  static ObjectState migrateState(ObjectState state, ServiceSpec service, long logTimeMs) {
    if (service.jar() != null || !service.version().getName().equals(PrescriptionService.NAME)) {
      return state;
    }
    boolean changesRevision = service.version().getRevision() == 0;
    ServiceEntries entries = new ServiceEntries(state, logTimeMs, service.findRetentionMs());
    ExpiryMigration migration = new ExpiryMigration();
    Map<ByteString, Long> indexExpiriesMs = new HashMap<>();
    entries.visitEntries(
        entry -> {
          for (byte[] key : ExpiryMigration.listIndexKeys(entry.value())) {
            indexExpiriesMs.put(HashedEntry.hashKey(key), entry.expiresAtMs());
          }
        });
    entries.visitEntries(
        entry -> {
          if (!indexExpiriesMs.containsKey(entry.keyHash())) {
            migration.addValue(entry.value());
          }
        });
    return entries.replaceExpiries(
        entry -> {
          if (indexExpiriesMs.get(entry.keyHash()) instanceof Long prescriptionExpiryMs) {
            return prescriptionExpiryMs;
          }
          long expiryMs = migration.findExpiryMs(entry.value()).orElse(entry.expiresAtMs());
          return changesRevision ? expiryMs : Math.max(expiryMs, entry.expiresAtMs());
        },
        /* deletesExpired= */ changesRevision);
  }
}
