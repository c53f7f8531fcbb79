package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ServiceVersion;

/**
 * The service argument for a batch that calls no service. From containment version 1, an empty
 * batch leaves the state unchanged, so the heights of a jar that cannot be loaded can be abandoned.
 */
enum UnusedService implements Service {
  INSTANCE;

  static boolean isSufficient(ServiceVersion version, Batch batch) {
    return version.getContainmentVersion() != 0 && batch.getRequestsCount() == 0;
  }

  @Override
  public String getName() {
    return "unused";
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    throw new InternalError("a batch with requests needs the code of its service version");
  }
}
