package io.cordon.index;

import io.cordon.protocol.proto.ChangeBlock;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The net effect of consecutive changes on one prescription, computed without its stored rows. */
final class PrescriptionUpdate {
  private record ClaimKey(long pharmacy, String claimId) {}

  private static final String IS_NEW = "is_new";
  private static final List<String> COPIED_FIELDS =
      List.of("quantity", "days_supply", "override_reason", "partial_claim_id");

  private final String id;
  private final Map<ClaimKey, Map<String, Object>> claimsByKey = new LinkedHashMap<>();
  private @Nullable Map<String, Object> registration;
  private @Nullable Boolean cancelled;
  private boolean isTransferred;
  private @Nullable Object assignedPharmacy;

  PrescriptionUpdate(String id) {
    this.id = id;
  }

  /** A change has written, so it was not denied. */
  void addChange(
      ChangeBlock block, long client, Map<String, Object> request, Map<String, Object> result) {
    long timeMs = block.getLogTimeMs();
    long pharmacy =
        request.containsKey("pharmacy") ? Database.getLong(request, "pharmacy") : client;
    ClaimKey key = new ClaimKey(pharmacy, String.valueOf(request.get("claim_id")));
    switch (String.valueOf(request.get("op"))) {
      case "register" -> registerPrescription(block, client, request);
      case "authorize" -> approveClaim(key, timeMs, request, result).put(IS_NEW, true);
      case "reverse" -> reverseClaim(key, timeMs);
      case "rebill" -> {
        reverseClaim(key, timeMs);
        approveClaim(
            new ClaimKey(client, String.valueOf(request.get("new_claim_id"))),
            timeMs,
            request,
            result);
      }
      case "cancel" -> cancelled = true;
      case "reinstate" -> cancelled = false;
      case "transfer", "unassign" -> {
        isTransferred = true;
        assignedPharmacy = request.get("to_pharmacy");
      }
      default -> throw new IllegalStateException("op " + request.get("op") + " has written state");
    }
  }

  /** Returns the row that replaces any stored one, and its claims. */
  @Nullable Map<String, Object> buildRegistration() {
    if (registration != null) {
      long fillCount = listClaims().stream().filter(PrescriptionUpdate::holdsFill).count();
      registration.put("fills_remaining", Database.getLong(registration, "fills") - fillCount);
      registration.put("cancelled", Boolean.TRUE.equals(cancelled));
      registration.compute("assigned_pharmacy", (_, _) -> assignedPharmacy);
    }
    return registration;
  }

  boolean isTransferred() {
    return isTransferred;
  }

  @Nullable Object getAssignedPharmacy() {
    return assignedPharmacy;
  }

  /** A completion shares the fill of its partial claim. */
  static boolean holdsFill(Map<String, Object> claim) {
    return claim.containsKey("fill_number") && !claim.containsKey("partial_claim_id");
  }

  /** Returns null if it is unchanged. */
  @Nullable Boolean getCancelled() {
    return cancelled;
  }

  /**
   * Either half of a rebill can be a repeat, so a stored claim takes only a first reversal from
   * these.
   */
  Collection<Map<String, Object>> listClaims() {
    return claimsByKey.values();
  }

  /** Returns whether no row can be stored for one of {@link #listClaims}. */
  static boolean isNewClaim(Map<String, Object> claim) {
    return claim.containsKey(IS_NEW);
  }

  private void registerPrescription(ChangeBlock block, long client, Map<String, Object> request) {
    long timeMs = block.getLogTimeMs();
    claimsByKey.clear();
    cancelled = null;
    assignedPharmacy = request.get("assigned_pharmacy");
    registration = new HashMap<>(request);
    registration.put("registered_at_ms", timeMs);
    registration.put(
        "expires_at_ms",
        timeMs + Math.min(Database.getLong(request, "valid_for_ms"), Long.MAX_VALUE - timeMs));
    registration.put("registrant", client);
    registration.put("unlisted_claim_count", 0);
    registration.put("object", block.getObject());
  }

  private Map<String, Object> approveClaim(
      ClaimKey key, long timeMs, Map<String, Object> request, Map<String, Object> result) {
    Map<String, Object> claim = createClaim(key);
    for (String name : COPIED_FIELDS) {
      claim.compute(name, (_, _) -> request.get(name));
    }
    claim.put("fill_number", Database.getLong(result, "fill_number"));
    claim.put("approved_at_ms", timeMs);
    claimsByKey.putIfAbsent(key, claim);
    return claim;
  }

  private void reverseClaim(ClaimKey key, long timeMs) {
    Map<String, Object> claim = claimsByKey.computeIfAbsent(key, this::createClaim);
    claim.put("reversed", true);
    claim.putIfAbsent("reversed_at_ms", timeMs);
    claim.remove("fill_number");
  }

  private Map<String, Object> createClaim(ClaimKey key) {
    return new HashMap<>(
        Map.of(
            "prescription_id",
            id,
            "pharmacy",
            key.pharmacy(),
            "claim_id",
            key.claimId(),
            "reversed",
            false));
  }
}
