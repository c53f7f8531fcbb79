package io.cordon.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.Outcome;
import java.util.Locale;

/** The RFC 9457 problem types of the gateway. */
public enum Problem {
  INVALID_REQUEST(400, "The request is malformed"),
  UNAUTHORIZED(401, "The caller is not authenticated"),
  BROWSER_REQUEST(403, "Requests from web pages are not accepted"),
  UNKNOWN_HOST(403, "The Host header does not name this gateway"),
  KEY_NOT_ENROLLED(403, "The client key is not enrolled"),
  KEY_REVOKED(403, "The client key is revoked"),
  KEY_REVOKED_CONCURRENTLY(403, "The request was sent with a revoked client key"),
  NOT_FOUND(404, "There is no such resource"),
  METHOD_NOT_ALLOWED(405, "The resource does not support the method"),
  REQUEST_TOO_LARGE(413, "The request is too large"),
  TARGET_TOO_LONG(414, "The request target is too long"),
  IDEMPOTENCY_KEY_REUSED(422, "The Idempotency-Key was used for another request"),
  RATE_LIMITED(429, "The client exceeds its rate limit"),
  SERVICE_FAILED(500, "The service failed and changed nothing"),
  INTERNAL_ERROR(500, "The gateway failed"),
  UNAVAILABLE(503, "The request was not sent"),
  OVERLOADED(503, "The cluster is overloaded"),
  OUTCOME_UNKNOWN(504, "No receipt arrived");

  private final int status;
  private final String title;

  Problem(int status, String title) {
    this.status = status;
    this.title = title;
  }

  public static Problem classifyRefusal(Outcome.Refused refused) {
    return switch (refused.cause()) {
      case INVALID_REQUEST -> INVALID_REQUEST;
      case CLIENT_UNAVAILABLE, CLUSTER_UNAVAILABLE -> UNAVAILABLE;
      case REQUEST_ID_REUSED -> IDEMPOTENCY_KEY_REUSED;
      case SERVICE_FAILED -> SERVICE_FAILED;
      case KEY_REVOKED -> KEY_REVOKED;
    };
  }

  public static Problem classifyUnknown(Outcome.Unknown unknown) {
    if (unknown.backoff() instanceof Outcome.Backoff backoff) {
      return backoff.cause() == Outcome.BackoffCause.RATE_LIMITED ? RATE_LIMITED : OVERLOADED;
    }
    return unknown.isKeyRevoked() ? KEY_REVOKED_CONCURRENTLY : OUTCOME_UNKNOWN;
  }

  public int getStatus() {
    return status;
  }

  public ObjectNode formatProblem(String detail) {
    return Json.createObject()
        .put("type", "urn:cordon:problem:" + name().toLowerCase(Locale.ROOT).replace('_', '-'))
        .put("title", title)
        .put("status", status)
        .put("detail", detail)
        .put("may_have_executed", mayHaveExecuted());
  }

  private boolean mayHaveExecuted() {
    return switch (this) {
      case OUTCOME_UNKNOWN, INTERNAL_ERROR, KEY_REVOKED_CONCURRENTLY, RATE_LIMITED, OVERLOADED ->
          true;
      default -> false;
    };
  }
}
