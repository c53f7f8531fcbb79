package io.cordon.client.core;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Request;
import org.jspecify.annotations.Nullable;

/** Finds the requests that every host would reject, so that they are not sent. */
final class RequestLimits {
  private RequestLimits() {}

  static @Nullable String findError(ClusterIdentity cluster, Request request) {
    if (!cluster.isKnownObject(request.getObject())) {
      return "object %d is outside 0 to %d"
          .formatted(request.getObject(), cluster.getObjectCount() - 1);
    }
    if (request.getPayload().size() > Limits.MAX_REQUEST_PAYLOAD_BYTES) {
      return "payload has %d bytes, limit %d"
          .formatted(request.getPayload().size(), Limits.MAX_REQUEST_PAYLOAD_BYTES);
    }
    int idSize = request.getRequestId().size();
    if (idSize == 0 || idSize > Limits.MAX_REQUEST_ID_BYTES) {
      return "request_id has %d bytes, expected 1 to %d"
          .formatted(idSize, Limits.MAX_REQUEST_ID_BYTES);
    }
    if (request.getRetentionMs() < 0 || request.getRetentionMs() > Limits.MAX_RETENTION_MS) {
      return "retention_ms is %d, expected 0 to %d"
          .formatted(request.getRetentionMs(), Limits.MAX_RETENTION_MS);
    }
    return null;
  }
}
