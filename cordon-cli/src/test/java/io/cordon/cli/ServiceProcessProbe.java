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
            .filter(child -> child.info().commandLine().orElse("").contains("-XX:hashCode=2"))
            .toList();
    assertThat(processes).hasSize(1);
    return processes.getFirst();
  }

  /** Returns the bytes that the process has allocated. {@code directory} is for temporary files. */
  static synchronized long readAllocatedBytes(Path directory) throws IOException {
    if (allocationReader == null) {
      Path jar =
          CounterJars.buildJar(
              Files.createTempDirectory(directory, "probe").resolve("probe.jar"),
              "java.lang.management.ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class).getTotalThreadAllocatedBytes()",
              "");
      allocationReader = ServiceJar.openJar(jar).getService(/* containmentVersion= */ 0);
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
