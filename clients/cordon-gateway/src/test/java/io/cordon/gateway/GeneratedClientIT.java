package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.File;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Generates a Java client from the served description, and runs it against the real service. */
class GeneratedClientIT extends GatewayFixture {
  private static final long LOG_TIME_MS = 1_000;

  private final OfflineObject object = new OfflineObject(ObjectState.EMPTY);

  @Override
  synchronized ByteString computeResult(ClientKey key, EncodedRequest encoded) {
    return object
        .executeCall(
            new PrescriptionService(),
            new OfflineObject.Call(
                ServiceVersion.getDefaultInstance(),
                cluster.getGenesis().getClients(key.clientId()),
                /* object= */ 0,
                /* objectCount= */ 1,
                LOG_TIME_MS,
                ByteString.copyFrom(encoded.payload())))
        .getPayload();
  }

  @Test
  void aGeneratedClientSendsEveryOperationAndReadsEveryKindOfResult() throws Exception {
    Files.writeString(outputDirectory.resolve("openapi.yaml"), sendGet("/openapi.yaml").body());
    runJdkTool(
        "java",
        "-jar",
        Path.of("target/openapi-generator-cli.jar").toAbsolutePath().toString(),
        "generate",
        "--input-spec=openapi.yaml",
        "--generator-name=java",
        "--library=native",
        "--additional-properties=useJakartaEe=true,openApiNullable=false");
    try (InputStream program = getClass().getResourceAsStream("GeneratedClientProgram.txt")) {
      Files.copy(program, outputDirectory.resolve("Program.java"));
    }
    String classPath = "classes" + File.pathSeparator + System.getProperty("java.class.path");
    runJdkTool(
        "javac", "-cp", classPath, "-sourcepath", "src/main/java", "-d", "classes", "Program.java");

    assertThat(
            runJdkTool(
                "java", "-cp", classPath, "Program", "" + gateway.getAddress().getPort(), TOKEN))
        .isEqualToIgnoringWhitespace(
            "REGISTERED 1 2 61000 1 21 true 0 WRONG_PHARMACY P vacation 1 CANCELLED REINSTATED quantity");
  }

  private String runJdkTool(String name, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/" + name));
    command.addAll(List.of(arguments));
    Path log = outputDirectory.resolve("tool.log");
    Process process =
        new ProcessBuilder(command)
            .directory(outputDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    String output = Files.readString(log);
    assertThat(process.exitValue()).as(output).isZero();
    return output;
  }
}
