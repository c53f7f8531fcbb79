package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.ObjectRouter;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Cancel;
import io.cordon.prescriptions.PrescriptionRequest.Get;
import io.cordon.prescriptions.PrescriptionRequest.History;
import io.cordon.prescriptions.PrescriptionRequest.Rebill;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionRequest.Reinstate;
import io.cordon.prescriptions.PrescriptionRequest.Reverse;
import io.cordon.prescriptions.PrescriptionRequest.Transfer;
import io.cordon.prescriptions.PrescriptionRequest.Unassign;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Authorizes prescription fills. Checks arguments, then roles, then the business rules. */
public final class PrescriptionService implements Service {
  public static final String NAME = "prescriptions";
  public static final String REGISTER_ROLE = "register";
  public static final String DISPENSE_ROLE = "dispense";
  public static final String AUDIT_ROLE = "audit";

  /**
   * Revision 0 has no history, no CLAIM_CONFLICT and no unknown fields, and fixes an entry's
   * retention when it writes it.
   */
  public static final int REVISION = 4;

  /** Adds reinstate, the pharmacy of a reversal, fill_released and next_fill_at_ms. */
  public static final int UNDO_REVISION = 2;

  /** A repeated cancel is a change, so that an undo of an earlier one can respect it. */
  public static final int REPEATED_CANCEL_REVISION = 3;

  /** The claims of a prescription that this revision registers are stored next to it. */
  static final int ADJACENT_CLAIMS_REVISION = 4;

  /** Adds decimal quantities, {@link ClaimOptions}, the assigned pharmacy and its transfer. */
  public static final int CLAIM_OPTIONS_REVISION = 4;

  /** How long a prescription and its claims are kept after the prescription expires. */
  public static final String RETENTION_SETTING = "record_retention_ms";

  static final long DEFAULT_RETENTION_MS = Duration.ofDays(365).toMillis();

  /** Bounds the storage of one prescription, which reversed claims would otherwise grow. */
  static final int MAX_CLAIMS_PER_PRESCRIPTION = 100_000;

  private final int revision;

  public PrescriptionService() {
    this(REVISION);
  }

  private PrescriptionService(int revision) {
    this.revision = revision;
  }

  @Override
  public int getRevision() {
    return revision;
  }

  @Override
  public Optional<Service> findRevision(int number) {
    if (number == revision) {
      return Optional.of(this);
    }
    return number >= 0 && number < revision
        ? Optional.of(new PrescriptionService(number))
        : Optional.empty();
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    return revision == 0
        ? OptionalLong.empty()
        : OptionalLong.of(parseRetentionMs(settings.get(RETENTION_SETTING)));
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    return ResultFormat.encodeResult(computeResult(context, payload));
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    settings.forEach(
        (name, value) -> {
          if (!name.equals(RETENTION_SETTING)) {
            throw new IllegalArgumentException(
                "unknown service setting '" + name + "'; expected " + RETENTION_SETTING);
          }
          long _ = parseRetentionMs(value);
        });
  }

  private PrescriptionResult computeResult(ServiceContext context, byte[] payload) {
    PrescriptionRequest request;
    try {
      request = RequestFormat.decodeRequest(payload, revision);
      validateRequest(context, request);
    } catch (InvalidFieldException e) {
      return e.getResult();
    }
    if (!isPermitted(context, request)) {
      return new PrescriptionResult.StatusOnly(Status.FORBIDDEN);
    }
    long expiryOffsetMs =
        revision == 0 ? parseRetentionMs(context.getSetting(RETENTION_SETTING).orElse(null)) : 0;
    return new PrescriptionTransaction(context, revision, expiryOffsetMs).executeRequest(request);
  }

  private static void validateRequest(ServiceContext context, PrescriptionRequest request)
      throws InvalidFieldException {
    // The client chooses the object. Unchecked, one id could be registered and filled on each.
    byte[] routingKey = request.prescriptionId().getBytes(UTF_8);
    if (ObjectRouter.getObjectIndex(routingKey, context.getObjectCount())
        != context.getObjectIndex()) {
      throw new InvalidFieldException(Field.PRESCRIPTION_ID);
    }
    if (request instanceof Rebill rebill && rebill.claimId().equals(rebill.newClaimId())) {
      throw new InvalidFieldException(Field.NEW_CLAIM_ID);
    }
  }

  private static boolean isPermitted(ServiceContext context, PrescriptionRequest request) {
    return switch (request) {
      case Register _, Cancel _, Reinstate _, Unassign _ -> context.hasRole(REGISTER_ROLE);
      case Reverse reversal
          when reversal.pharmacyId().orElse(context.getCallerId()) != context.getCallerId() ->
          context.hasRole(REGISTER_ROLE);
      case Authorize _, Reverse _, Rebill _ -> context.hasRole(DISPENSE_ROLE);
      case History _ ->
          context.hasRole(REGISTER_ROLE)
              || context.hasRole(DISPENSE_ROLE)
              || context.hasRole(AUDIT_ROLE);
      case Get _, Transfer _ -> context.hasRole(REGISTER_ROLE) || context.hasRole(DISPENSE_ROLE);
    };
  }

  private static long parseRetentionMs(@Nullable String value) {
    if (value == null) {
      return DEFAULT_RETENTION_MS;
    }
    try {
      long retentionMs = Long.parseLong(value);
      if (retentionMs >= 0) {
        return retentionMs;
      }
    } catch (NumberFormatException _) {
      // Reported below, like a negative value.
    }
    throw new IllegalArgumentException(
        RETENTION_SETTING + " must be a non-negative integer, got '" + value + "'");
  }
}
