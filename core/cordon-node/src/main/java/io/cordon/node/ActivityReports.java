package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Parameters;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Hosts' unvalidated reports of their load, with what is needed to present them.
 *
 * @param reportsByHost encoded {@code HostActivity} messages
 */
public record ActivityReports(
    Parameters parameters,
    IntFunction<Optional<String>> clientNames,
    Map<Integer, ByteString> reportsByHost) {
  public static final ActivityReports NONE =
      new ActivityReports(Parameters.getDefaultInstance(), _ -> Optional.empty(), Map.of());

  /** Returns a size that no correct host's report exceeds. */
  public static int getMaxReportBytes(int objectCount) {
    return 1_024 + 256 * objectCount;
  }
}
