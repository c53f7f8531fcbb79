package io.cordon.execution;

import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the input of a {@link SpeculativeService}. */
final class BatchPreviews {
  private BatchPreviews() {}

  static SpeculativeService.Call createCall(Request request, Client caller) {
    return new SpeculativeService.Call(
        request.getObject(),
        Integer.toUnsignedLong(caller.getId()),
        ClientRoles.listNames(caller),
        request.getPayload().toByteArray());
  }

  static SpeculativeService.Preview createPreview(
      ShardBatch shard,
      long logTimeMs,
      int objectCount,
      ServiceVersion version,
      List<SpeculativeService.Call> calls) {
    Map<String, String> settings = new HashMap<>();
    version
        .getSettingsList()
        .forEach(setting -> settings.put(setting.getName(), setting.getValue()));
    ObjectState state = shard.getUnrecordedState();
    long horizonMs = shard.getHorizonMs();
    return new SpeculativeService.Preview(
        logTimeMs,
        objectCount,
        settings,
        calls,
        (object, key) -> {
          try {
            return state.getObjectState(object).findValue(key, horizonMs).orElse(null);
          } catch (MissingStateException | StateReadException _) {
            // The batch fails only if a call really reads the key.
            return null;
          }
        });
  }
}
