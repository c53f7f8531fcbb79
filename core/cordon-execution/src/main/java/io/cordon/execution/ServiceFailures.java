package io.cordon.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes what a service threw. Messages can hold request data, so they are never included. */
public final class ServiceFailures {
  private static final int MAX_CAUSE_DEPTH = 16;
  private static final List<String> RUNTIME_PACKAGES =
      List.of("io.cordon.execution.", "io.cordon.manager.");

  private ServiceFailures() {}

  /** Returns the class and the location in the service of {@code thrown} and of each cause. */
  public static String describeFailure(Throwable thrown) {
    for (Throwable suppressed : thrown.getSuppressed()) {
      if (suppressed instanceof OriginalFailure) {
        return String.valueOf(suppressed.getMessage());
      }
    }
    return listCauses(thrown).stream()
        .map(cause -> cause.getClass().getName() + " at " + findLocation(cause))
        .collect(Collectors.joining(", caused by "));
  }

  /** Gives {@code substitute} the description of a throwable of another process. */
  public static void attachDescription(Throwable substitute, String description) {
    substitute.addSuppressed(new OriginalFailure(description));
  }

  /** Returns {@code thrown} or its cause if that describes this host, and not the request. */
  public static @Nullable Error findLocalFailure(@Nullable Throwable thrown) {
    for (Throwable cause : listCauses(thrown)) {
      if (cause instanceof LinkageError
          || (cause instanceof VirtualMachineError && !(cause instanceof StackOverflowError))) {
        return (Error) cause;
      }
    }
    return null;
  }

  /** Returns {@code thrown} and its causes. */
  public static List<Throwable> listCauses(@Nullable Throwable thrown) {
    List<Throwable> causes = new ArrayList<>();
    for (Throwable cause = thrown;
        cause != null && causes.size() < MAX_CAUSE_DEPTH;
        cause = cause.getCause()) {
      causes.add(cause);
    }
    return causes;
  }

  private static String findLocation(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace())
        .filter(
            frame ->
                frame.getModuleName() == null
                    && RUNTIME_PACKAGES.stream().noneMatch(frame.getClassName()::startsWith))
        .findFirst()
        .map(StackTraceElement::toString)
        .orElse("an unknown location");
  }

  private static final class OriginalFailure extends Exception {
    private static final long serialVersionUID = 1;

    OriginalFailure(String description) {
      super(description, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }
}
