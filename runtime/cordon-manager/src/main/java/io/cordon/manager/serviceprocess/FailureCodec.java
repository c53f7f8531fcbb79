package io.cordon.manager.serviceprocess;

import static java.util.Objects.requireNonNull;

import io.cordon.api.BudgetExceededException;
import io.cordon.execution.CachingService.DiscardedAttemptException;
import io.cordon.execution.CachingService.LimitExceededException;
import io.cordon.execution.ServiceFailures;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;

/** Sends a throwable as the nearest class that execution distinguishes, with its description. */
final class FailureCodec {
  /** The first kind that matches applies. */
  @SuppressWarnings("ImmutableEnumChecker") // The factories have no state.
  private enum Kind {
    DISCARDED_ATTEMPT(DiscardedAttemptException.class, _ -> new DiscardedAttemptException()),
    BUDGET_EXCEEDED(BudgetExceededException.class, BudgetExceededException::new),
    ILLEGAL_ARGUMENT(IllegalArgumentException.class, IllegalArgumentException::new),
    NULL_POINTER(NullPointerException.class, NullPointerException::new),
    STACK_OVERFLOW(StackOverflowError.class, StackOverflowError::new),
    OUT_OF_MEMORY(OutOfMemoryError.class, OutOfMemoryError::new),
    VIRTUAL_MACHINE_ERROR(VirtualMachineError.class, InternalError::new),
    MISSING_CLASS(NoClassDefFoundError.class, NoClassDefFoundError::new),
    LINKAGE_ERROR(LinkageError.class, LinkageError::new),
    OTHER_ERROR(Error.class, Error::new),
    OTHER_EXCEPTION(Throwable.class, RuntimeException::new);

    private final Class<? extends Throwable> type;
    private final Function<String, Throwable> factory;

    Kind(Class<? extends Throwable> type, Function<String, Throwable> factory) {
      this.type = type;
      this.factory = factory;
    }
  }

  private FailureCodec() {}

  /**
   * Omits the message, unless the host has failed. It can hold request data, and computing it can
   * run code of the jar after its objects were restored.
   */
  static void writeFailure(Connection connection, Throwable thrown) throws IOException {
    writeFailure(connection, thrown, "");
  }

  static void writeFailure(Connection connection, Throwable thrown, String message)
      throws IOException {
    boolean exceedsLimit = thrown instanceof LimitExceededException;
    Throwable failure = exceedsLimit ? requireNonNull(thrown.getCause()) : thrown;
    String sentMessage = message;
    if (!exceedsLimit && ServiceFailures.findLocalFailure(thrown) instanceof Error localFailure) {
      failure = localFailure;
      sentMessage = String.valueOf(localFailure.getMessage());
    }
    connection.output.writeBoolean(exceedsLimit);
    connection.writeConstant(findKind(failure));
    connection.writeString(sentMessage);
    connection.writeString(ServiceFailures.describeFailure(failure));
  }

  /** Returns an unchecked throwable. */
  static Throwable readFailure(Connection connection) throws IOException {
    boolean exceedsLimit = connection.input.readBoolean();
    Kind kind = Kind.values()[connection.input.readByte()];
    Throwable failure = kind.factory.apply(connection.readString());
    ServiceFailures.attachDescription(failure, connection.readString());
    return exceedsLimit ? new LimitExceededException((Error) failure) : failure;
  }

  /** Throws a result of {@link #readFailure} if it is an error, and otherwise returns it. */
  static RuntimeException throwIfError(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return (RuntimeException) failure;
  }

  private static Kind findKind(Throwable failure) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.type.isInstance(failure))
        .findFirst()
        .orElseThrow();
  }
}
