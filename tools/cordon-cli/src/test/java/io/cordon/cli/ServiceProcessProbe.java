package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Observes the process that runs the service jars of this JVM. */
final class ServiceProcessProbe {
  private static Service allocationReader;

  private ServiceProcessProbe() {}

  static ProcessHandle findProcess() {
    List<ProcessHandle> processes =
        ProcessHandle.current()
            .children()
            .filter(child -> readCommandLine(child).endsWith(" CURRENT"))
            .toList();
    assertThat(processes).hasSize(1);
    return processes.getFirst();
  }

  /** {@code ProcessHandle.info} truncates a long class path and what follows it. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
          .replace('\0', ' ')
          .strip();
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns the bytes that the process has allocated. {@code directory} is for temporary files. */
  static synchronized long readAllocatedBytes(Path directory) throws IOException {
    if (allocationReader == null) {
      Path jar =
          CounterJars.buildJar(
              Files.createTempDirectory(directory, "probe").resolve("probe.jar"),
              "readAllocatedBytes()",
              """
              static long readAllocatedBytes() {
                try {
                  var field = Class.forName("io.cordon.manager.containment.CallMeter").getDeclaredField("THREADS");
                  field.setAccessible(true);
                  return ((com.sun.management.ThreadMXBean) field.get(null)).getTotalThreadAllocatedBytes();
                } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
              }
              """);
      allocationReader = ServiceJar.openJar(jar).getService();
    }
    return readResult(allocationReader, "a");
  }

  static long readResult(Service counter, String payload) {
    Result result = executeRequest(counter, payload);
    assertThat(result.getStatus()).isEqualTo(ResultStatus.RESULT_STATUS_EXECUTED);
    return result.getPayload().asReadOnlyByteBuffer().getLong();
  }

  static Result executeRequest(Service service, String payload) {
    return new OfflineObject(ObjectState.EMPTY).executeCall(service, createCall(payload));
  }

  static OfflineObject.Call createCall(String payload) {
    return new OfflineObject.Call(
        ServiceVersion.getDefaultInstance(),
        Client.getDefaultInstance(),
        0,
        1,
        1,
        ByteString.copyFromUtf8(payload));
  }
}
