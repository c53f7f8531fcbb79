package io.cordon.testkit.preload;

import io.cordon.api.ServiceContext;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.testkit.generate.Population;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Runs the real service on one prescription, so that the preload repeats no storage format. */
final class PreloadContext implements ServiceContext {
  @SuppressWarnings("ArrayRecordComponent")
  private record Value(byte[] bytes, long expiresAtMs) {}

  private final Map<ByteBuffer, Value> values = new HashMap<>();
  private final int caller;
  private final int object;
  private final int objectCount;

  private PreloadContext(int caller, int object, int objectCount) {
    this.caller = caller;
    this.object = object;
    this.objectCount = objectCount;
  }

  static ObjectState buildState(
      Population population, RankIndex index, int object, int objectCount) {
    PrescriptionService service = new PrescriptionService();
    StateBuilder builder = new StateBuilder();
    index.forEachRank(
        object,
        rank -> {
          Population.Registration registration = population.getRegistration(rank);
          PreloadContext context = new PreloadContext(registration.pharmacy(), object, objectCount);
          service.execute(context, registration.request().encode().payload());
          // Generated traces never use these claim ids.
          for (int claim = 0; claim < Population.PRELOAD_CLAIM_COUNT; claim++) {
            PrescriptionRequest reversal =
                new PrescriptionRequest.Reverse(
                    registration.request().prescriptionId(), "preloaded-" + claim);
            service.execute(context, reversal.encode().payload());
          }
          context.values.forEach(
              (key, value) -> builder.put(key.array(), value.bytes(), value.expiresAtMs()));
        });
    return builder.buildState();
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return Optional.ofNullable(values.get(ByteBuffer.wrap(key))).map(Value::bytes);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Long.MAX_VALUE);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    values.put(ByteBuffer.wrap(key), new Value(value, expiresAtMs));
  }

  @Override
  public void delete(byte[] key) {
    values.remove(ByteBuffer.wrap(key));
  }

  @Override
  public long getCallerId() {
    return caller;
  }

  @Override
  public boolean hasRole(String role) {
    return true;
  }

  @Override
  public long getLogTimeMs() {
    return Population.PRELOAD_TIME_MS;
  }

  @Override
  public int getObjectIndex() {
    return object;
  }

  @Override
  public int getObjectCount() {
    return objectCount;
  }

  @Override
  public Optional<String> getSetting(String name) {
    return Optional.empty();
  }

  @Override
  public void chargeBudget(long units) {}
}
