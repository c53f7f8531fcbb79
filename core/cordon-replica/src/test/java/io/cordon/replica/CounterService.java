package io.cordon.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Increments a counter and returns it. A lying instance adds more, and never hangs. */
final class CounterService implements Service {
  static final String NAME = "counter";
  static final String HANG_PAYLOAD = "hang";

  /** A lying instance runs out of memory on this payload. */
  static final String FAULT_PAYLOAD = "fault";

  /** A payload with this prefix also replaces {@link #FILL_BYTES} of values that it names. */
  static final String FILL_PREFIX = "fill ";

  /** The values of such a payload expire after {@link #FILL_LIFETIME_MS}. */
  static final String EXPIRING_FILL_PREFIX = FILL_PREFIX + "expiring ";

  /** This payload also writes one small entry that expires after a second. */
  static final String LOCK_PAYLOAD = "lock";

  /** Such a payload writes 100 entries that it names. */
  static final String RECORDS_PREFIX = "records ";

  /** The entries of such a payload expire after a second, except for one large value. */
  static final String EXPIRING_RECORDS_PREFIX = RECORDS_PREFIX + "expiring ";

  static final long FILL_LIFETIME_MS = 60_000;

  static final long FILL_BYTES = 192_000;

  private static final int FILL_VALUE_BYTES = 16_000;
  private static final byte[] KEY = "count".getBytes(UTF_8);

  /** Stands for a call that never returns: {@link TestHost} drops the task that throws it. */
  static final class HangError extends LinkageError {
    private static final long serialVersionUID = 1;
  }

  private final BooleanSupplier lying;

  CounterService(BooleanSupplier lying) {
    this.lying = lying;
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    if (new String(payload, UTF_8).equals(HANG_PAYLOAD) && !lying.getAsBoolean()) {
      throw new HangError();
    }
    if (new String(payload, UTF_8).equals(FAULT_PAYLOAD) && lying.getAsBoolean()) {
      throw new OutOfMemoryError("the test's service failed on this host");
    }
    long count = context.get(KEY).map(bytes -> Long.parseLong(new String(bytes, UTF_8))).orElse(0L);
    byte[] next = Long.toString(count + (lying.getAsBoolean() ? 1000 : 1)).getBytes(UTF_8);
    context.put(KEY, next);
    String text = new String(payload, UTF_8);
    if (text.equals(LOCK_PAYLOAD)) {
      context.put(payload, next, context.getLogTimeMs() + 1_000);
    }
    for (int index = 0; text.startsWith(RECORDS_PREFIX) && index < 100; index++) {
      byte[] key = (text + " " + index).getBytes(UTF_8);
      if (!text.startsWith(EXPIRING_RECORDS_PREFIX)) {
        context.put(key, Arrays.copyOf(next, 500));
      } else if (index == 0) {
        context.put(key, Arrays.copyOf(next, FILL_VALUE_BYTES));
      } else {
        context.put(key, next, context.getLogTimeMs() + 1_000);
      }
    }
    if (text.startsWith(FILL_PREFIX)) {
      for (int index = 0; index < FILL_BYTES / FILL_VALUE_BYTES; index++) {
        byte[] key = (text + " " + index).getBytes(UTF_8);
        byte[] value = Arrays.copyOf(next, FILL_VALUE_BYTES);
        if (text.startsWith(EXPIRING_FILL_PREFIX)) {
          context.put(key, value, context.getLogTimeMs() + FILL_LIFETIME_MS);
        } else {
          context.put(key, value);
        }
      }
    }
    return next;
  }
}
