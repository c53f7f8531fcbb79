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
    return listCauses(thrown).stream()
        .map(cause -> cause.getClass().getName() + " at " + findLocation(cause))
        .collect(Collectors.joining(", caused by "));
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
}
