package io.cordon.operations.service;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.backup.JsonLines;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.ServiceFailures;
import io.cordon.manager.ChildJvms;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.serviceprocess.RemoteService;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Executes sample requests in the ways in which replicas and verifiers differ, and compares each
 * result and state root with those of a first, sequential run.
 */
public final class DeterminismCheck {
  private static final int OBJECT_COUNT = 4;
  private static final int THREAD_COUNT = 4;
  private static final long START_TIME_MS = 1_700_000_000_000L;
  private static final long TIME_STEP_MS = 1_000;
  private static final long CHILD_TIMEOUT_SECONDS = 300;
  private static final String OUTCOME_PREFIX = "cordon-outcome ";
  private static final List<String> CHILD_JVM_OPTIONS =
      List.of(
          "-D" + RemoteService.INTERPRETER_PROPERTY + "=true",
          "-XX:TieredStopAtLevel=1",
          "-Duser.language=tr",
          "-Duser.country=TR",
          "-Duser.timezone=Pacific/Chatham",
          "-Dfile.encoding=ISO-8859-1");

  private record Step(
      int lineNumber, OfflineObject.Call call, ObjectState startState, Outcome outcome) {}

  /** {@code digest} covers the result and the state root. */
  private record Outcome(String digest, ObjectState state, Optional<String> failure) {}

  private final Path jarFile;
  private final Path requestsFile;
  private final Map<String, String> settings;
  private final List<Step> steps = new ArrayList<>();

  /** Performs the first run. */
  public DeterminismCheck(Path jarFile, Path requestsFile, Map<String, String> settings)
      throws IOException {
    this.jarFile = jarFile;
    this.requestsFile = requestsFile;
    this.settings = settings;
    ServiceJar jar = ServiceJar.readJar(jarFile);
    ServiceVersion.Builder version =
        ServiceVersion.newBuilder()
            .setName(jar.getService().getName())
            .setJarDigest(jar.getDigest())
            .setContainmentVersion(ServiceJar.CONTAINMENT_VERSION);
    settings.forEach((name, value) -> version.addSettingsBuilder().setName(name).setValue(value));
    ServiceSpec spec = new ServiceSpec(version.build(), jar);
    spec.validateSettings();
    ServiceCodec codec = spec.getCodec();
    Client caller =
        Client.newBuilder()
            .addRoles(Role.ROLE_REGISTER)
            .addRoles(Role.ROLE_DISPENSE)
            .addAllServiceRoles(new TreeSet<>(jar.getService().getRoles()))
            .build();
    Map<Integer, ObjectState> states = new HashMap<>();
    JsonLines.readLines(
        requestsFile,
        (json, lineNumber) -> {
          EncodedRequest request = codec.encodeRequest(json);
          int object = request.getObjectIndex(OBJECT_COUNT);
          OfflineObject.Call call =
              new OfflineObject.Call(
                  spec.version(),
                  caller,
                  object,
                  OBJECT_COUNT,
                  START_TIME_MS + steps.size() * TIME_STEP_MS,
                  ByteString.copyFrom(request.payload()));
          ObjectState startState = states.getOrDefault(object, ObjectState.EMPTY);
          Outcome outcome = executeCall(jar.getService(), call, startState);
          states.put(object, outcome.state());
          steps.add(new Step(lineNumber, call, startState, outcome));
        });
    if (steps.isEmpty()) {
      throw new InvalidFileException(requestsFile, "has no requests");
    }
  }

  /**
   * The other JVM. Its arguments are the jar, the requests, and alternating setting names and
   * values.
   */
  public static void main(String[] arguments) throws IOException {
    Map<String, String> settings = new TreeMap<>();
    for (int i = 2; i < arguments.length; i += 2) {
      settings.put(arguments[i], arguments[i + 1]);
    }
    new DeterminismCheck(Path.of(arguments[0]), Path.of(arguments[1]), settings)
        .steps.forEach(step -> System.out.println(OUTCOME_PREFIX + step.outcome().digest()));
  }

  public int getRequestCount() {
    return steps.size();
  }

  /** Describes each request that threw or exceeded its budget. */
  public List<String> listFailures() {
    return steps.stream()
        .flatMap(
            step ->
                step
                    .outcome()
                    .failure()
                    .map(failure -> "line " + step.lineNumber() + ": " + failure)
                    .stream())
        .toList();
  }

  /** Returns the first difference of each further run. */
  public List<String> listDifferences() throws IOException, InterruptedException {
    List<String> differences = new ArrayList<>();
    compareOutcomes("replayed in reverse order by a new instance", replaySteps(1), differences);
    compareOutcomes(
        "replayed on " + THREAD_COUNT + " threads", replaySteps(THREAD_COUNT), differences);
    compareOutcomes("run in another JVM, locale and time zone", runOtherJvm(), differences);
    return differences;
  }

  private List<String> replaySteps(int threadCount) throws IOException {
    Service service = ServiceJar.readJar(jarFile).getService();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<String>> outcomes =
          steps.reversed().stream()
              .map(
                  step ->
                      CompletableFuture.supplyAsync(
                          () -> executeCall(service, step.call(), step.startState()).digest(),
                          executor))
              .toList();
      return outcomes.reversed().stream().map(CompletableFuture::join).toList();
    }
  }

  private List<String> runOtherJvm() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(ChildJvms.getJavaCommand()));
    command.addAll(CHILD_JVM_OPTIONS);
    command.addAll(
        List.of(
            "-cp",
            ChildJvms.getClassPath(),
            DeterminismCheck.class.getName(),
            jarFile.toString(),
            requestsFile.toString()));
    settings.forEach((name, value) -> command.addAll(List.of(name, value)));
    Path outputFile = Files.createTempFile("cordon-determinism", ".txt");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      if (!process.waitFor(CHILD_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(
            "the second JVM did not finish within " + CHILD_TIMEOUT_SECONDS + " s");
      }
      List<String> lines = Files.readAllLines(outputFile, StandardCharsets.ISO_8859_1);
      if (process.exitValue() != 0) {
        throw new IOException("the second JVM failed: " + String.join("\n", lines));
      }
      return lines.stream()
          .filter(line -> line.startsWith(OUTCOME_PREFIX))
          .map(line -> line.substring(OUTCOME_PREFIX.length()))
          .toList();
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }

  private void compareOutcomes(String runName, List<String> outcomes, List<String> differences) {
    IntStream.range(0, steps.size())
        .filter(
            i -> i >= outcomes.size() || !outcomes.get(i).equals(steps.get(i).outcome().digest()))
        .findFirst()
        .ifPresent(
            i ->
                differences.add(
                    "line %d has another result or state when %s"
                        .formatted(steps.get(i).lineNumber(), runName)));
  }

  private static Outcome executeCall(
      Service service, OfflineObject.Call call, ObjectState startState) {
    OfflineObject execution = new OfflineObject(startState);
    try {
      Result result = execution.executeCall(service, call);
      ObjectState state = execution.commitState();
      String digest = Digests.formatHex(MessageDigests.hashResult(result).concat(state.getRoot()));
      return new Outcome(digest, state, execution.getLastFailure());
    } catch (VirtualMachineError | LinkageError e) {
      String failure = ServiceFailures.describeFailure(e) + ", which would stop the object";
      return new Outcome("none", startState, Optional.of(failure));
    }
  }
}
