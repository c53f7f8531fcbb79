package io.cordon.manager.serviceprocess;

import static java.util.Objects.requireNonNull;

import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.containment.ShortCalls;
import io.cordon.manager.serviceprocess.Connection.Encoder;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the calls of one {@link CallHandler} that {@link ShortCalls} runs. */
final class ShortCallReader {
  /** The parent can continue it with its next message. */
  private @Nullable Speculation speculation;

  private boolean hasLongCalls;

  Supplier<Encoder> readCall(MessageType type, Connection connection, MeteredService service)
      throws IOException {
    switch (type) {
      case GET_ROLES -> {
        return () -> {
          List<String> roles = ShortCalls.getRoles(service);
          return () -> connection.writeStrings(roles);
        };
      }
      case SPECULATE -> speculation = new Speculation(connection, service);
      case CONTINUE_SPECULATION -> requireNonNull(speculation).readValues(connection);
      default -> throw new IOException("unexpected message type " + type);
    }
    Speculation current = requireNonNull(speculation);
    return () -> {
      current.runRound();
      hasLongCalls = current.hasLongCalls();
      return () -> current.writeRound(connection);
    };
  }

  /** Returns, once, whether the last round may have made the thread's stack resident. */
  boolean pollLongCalls() {
    boolean result = hasLongCalls;
    hasLongCalls = false;
    return result;
  }
}
