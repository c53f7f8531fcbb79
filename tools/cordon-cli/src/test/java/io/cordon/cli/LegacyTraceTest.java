package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.execution.RuleSet;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the stacks that a replay shows to a jar with those of the real earlier releases. */
class LegacyTraceTest {
  private static final Path SOURCE = Path.of("src/test/resources/stack-traces/CounterService.txt");

  /**
   * The payload, and the checksum of the result of release 0.4.0 under containment versions 2, 1
   * and 0. Version 0 refuses no reflective call, and so has no trace of one.
   */
  private static final String RELEASE_0_4_CHECKSUMS =
      """
      parse       | cfd73374 | 2313e86d | 6f7a42c7
      cause       | 1a1f6c29 | 9d0172a1 | 3c03463f
      thread      | 219f43da | 776bc65b | c1060ac0
      fields      | 9df274e1 | 9e9f87eb | 9e705d15
      walker      | 8bafaddd | 30444e11 | 94ac5a61
      initializer | 658c44f4 | 658c44f4 | 41ec8fa3
      constructor | 7e1be224 | 7e1be224 | 60c83f70
      superclass  | 1a7ad0b7 | 1a7ad0b7 | 42fd9fc7
      deep        | 6fe1903c | 20feab9c | 5b7cc8a1
      handle      | 677a6ea5 | 7623a76d |
      instance    | 94a1cbb7 | 7934f9c3 |
      map         | 7b9e81fb | 7bc6fd7c | 4e25f91c
      forbidden   | 1fe071a9 | 47489cc4 | 94fd9894
      clock       | 8d5c3d48 | cb360140 | 58ae3ba0
      reflection  | ad97ea05 | 856bd129 |
      stream      | 505bbdbf | 7a202c44 | bc77d5c1
      class       | 0ff5013b | e4f079b3 | 555525a3
      hash        | fc6ac032 | 7e8a0eba | db1c657d
      character   | e9d82d93 | 160c9e2f | b2aab937
      classes     | ee607d52 | a5885413 | 4f7beaf6
      context     | bb7c2f01 | 075c3868 | 5f1319d2
      null        | 6ee0f588 | 6ee0f588 | 6ee0f588
      reference   | f8a1f2f4 | 94604e54 | b4866f11
      """;

  /** The same for release 0.5.0, under containment versions 1 to 3 and under version 0. */
  private static final String RELEASE_0_5_CHECKSUMS =
      """
      cause       | 5c6bf627 | 5ac7dc56
      character   | b9705022 | b9705022
      class       | 894bd474 | 18c5654d
      classes     | 04b3d503 | d61a5b00
      clock       | a68ccb09 | 6813992d
      constructor | 502af031 | 2246bda1
      context     | 49981630 | e25b1327
      deep        | d6db40b4 | ed99989d
      fields      | 0ce94696 | 7fb12eaf
      forbidden   | ba39971f | 63faed85
      handle      | 0c58d033 |
      hash        | 1aaab5fd | 1aaab5fd
      initializer | d751b768 | ae0c714b
      instance    | 6f81fe9a |
      map         | 71071ae7 | 852d0a23
      null        | 6ee0f588 | 6ee0f588
      parse       | dc316db1 | aa9d1c71
      reference   | 839b58bc | 36af34f7
      reflection  | 3562bd3f |
      stream      | 153d09ae | 327f8b9c
      superclass  | 7697a713 | d6c6090e
      thread      | c427458b | b178cd47
      walker      | 92fc4544 | c2d9cc63
      """;

  private static final String INNER_FRAME_CHECKSUMS =
      """
      forbidden  | 56fee8f4 | b929ba60 | b104c0ff
      clock      | c692a6cd | c068fe5e | 8e279294
      reflection | be93af00 |          |
      handle     | 9f6fc26f |          |
      instance   | db6c915b |          |
      stream     | dd21b4a5 | 69e45593 | 0de9ee93
      class      | d798ab93 | 664a6402 | 04e51d2a
      map        | a6afc26f | ff3e3127 | a41923d3
      """;

  private static final String MANAGER_FRAMES_PATTERN =
      "(?s)\\tat io.cordon.execution.ServiceCall.*";

  private static final ServiceContext CONSTANT_CONTEXT =
      (ServiceContext)
          Proxy.newProxyInstance(
              ServiceContext.class.getClassLoader(),
              new Class<?>[] {ServiceContext.class},
              (_, method, _) -> method.getReturnType() == long.class ? (Object) 0L : (Object) 0);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {2, 1, 0})
  void aReplayShowsTheFramesOfRelease04(int containmentVersion) throws IOException {
    Service service = loadService(containmentVersion, RuleSet.RELEASE_0_4);
    for (String row : RELEASE_0_4_CHECKSUMS.lines().toList()) {
      List<String> cells = List.of(row.split(" *[|] *", -1));
      String checksum = cells.get(3 - containmentVersion);
      if (!checksum.isEmpty()) {
        assertChecksum(service, cells.getFirst(), checksum);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2, 1, 0})
  void aReplayShowsTheFramesOfRelease05(int containmentVersion) throws IOException {
    Service service = loadService(containmentVersion, RuleSet.CURRENT);
    for (String row : RELEASE_0_5_CHECKSUMS.lines().toList()) {
      List<String> cells = List.of(row.split(" *[|] *", -1));
      String checksum = cells.get(containmentVersion == 0 ? 2 : 1);
      if (!checksum.isEmpty()) {
        assertChecksum(service, cells.getFirst(), checksum);
      }
    }
  }

  @Test
  void aReplayShowsTheOuterFramesOfRelease03() throws IOException {
    Service service = loadService(/* containmentVersion= */ 1, RuleSet.RELEASE_0_3);
    assertChecksum(service, "parse", "bd20e81b");
    assertChecksum(service, "cause", "4d813bdb");
    assertChecksum(service, "thread", "ca6ab228");
    assertChecksum(service, "fields", "2ac598bb");
    assertChecksum(service, "initializer", "e088efbf");
    assertChecksum(service, "superclass", "49e9d607");
    assertChecksum(service, "deep", "9eb3de19");
    assertChecksum(service, "null", "6ee0f588");
  }

  /**
   * The checksums are those of 0.3.0 under containment versions 1 and 0, and of 0.2.0. Under
   * version 0 they end before the manager's frames.
   */
  @Test
  void aReplayShowsTheInnerFramesOfReleases02And03() throws IOException {
    Service version1 = loadService(/* containmentVersion= */ 1, RuleSet.RELEASE_0_3);
    CachingService release02 =
        (CachingService) loadService(/* containmentVersion= */ 0, RuleSet.RELEASE_0_3);
    Service release03 = release02.selectMode(ReplayMode.RELEASE_0_3_FRAMES);
    for (String row : INNER_FRAME_CHECKSUMS.lines().toList()) {
      List<String> cells = List.of(row.split(" *[|] *", -1));
      assertChecksum(version1, cells.get(0), cells.get(1));
      if (!cells.get(2).isEmpty()) {
        assertChecksum(release03, cells.get(0), cells.get(2), MANAGER_FRAMES_PATTERN);
        assertChecksum(release02, cells.get(0), cells.get(3), MANAGER_FRAMES_PATTERN);
      }
    }
    assertChecksum(release02, "constructor", "17ce841c");
  }

  @Test
  void aStackWalkerShowsTheFramesOfRelease03() throws IOException {
    assertChecksum(
        loadService(/* containmentVersion= */ 1, RuleSet.RELEASE_0_3), "walker", "8cb88e98");
  }

  @Test
  void aMethodReferenceShowsTheFramesOfRelease03() throws IOException {
    assertChecksum(
        loadService(/* containmentVersion= */ 1, RuleSet.RELEASE_0_3), "reference", "cbe1618e");
  }

  @Test
  void aReplayShowsTheFramesOfRelease02() throws IOException {
    Service service = loadService(/* containmentVersion= */ 0, RuleSet.RELEASE_0_3);
    String trace = new String(service.execute(CONSTANT_CONTEXT, "parse".getBytes(UTF_8)), UTF_8);
    assertThat(
            trace
                .lines()
                .filter(line -> line.contains("io.cordon."))
                .map(line -> line.substring("\tat ".length())))
        .containsExactly(
            "io.cordon.manager.containment.MeteredService.lambda$execute$0(MeteredService.java:24)",
            "io.cordon.manager.containment.CallMeter.meterCall(CallMeter.java:41)",
            "io.cordon.manager.containment.MeteredService.execute(MeteredService.java:24)",
            "io.cordon.execution.ServiceCall.invokeService(ServiceCall.java:76)",
            "io.cordon.execution.BatchExecutor$BatchRun.executeOnce(BatchExecutor.java:160)",
            "io.cordon.execution.BatchExecutor$BatchRun.executeRequest(BatchExecutor.java:129)",
            "io.cordon.execution.BatchExecutor.executeBatch(BatchExecutor.java:68)",
            "io.cordon.replica.execution.ExecutionPipeline$Step.executeBatch(ExecutionPipeline.java:53)",
            "io.cordon.replica.execution.ExecutionPipeline$Task.executeSteps(ExecutionPipeline.java:68)",
            "io.cordon.replica.execution.ExecutionPipeline.lambda$startTask$1(ExecutionPipeline.java:244)",
            "io.cordon.manager.WorkerPool.lambda$submitTask$0(WorkerPool.java:40)");
  }

  private Service loadService(int containmentVersion, RuleSet ruleSet) throws IOException {
    Path jar = CounterJars.compileJar(directory.resolve("a.jar"), Files.readString(SOURCE));
    ServiceVersion version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .setContainmentVersion(containmentVersion)
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    return new ServiceCatalog(directory).findLegacyService(version, ruleSet).orElseThrow();
  }

  /** The checksum omits the JDK's line numbers, which vary with its build. */
  private static void assertChecksum(Service service, String payload, String expectedChecksum) {
    assertChecksum(service, payload, expectedChecksum, /* omittedPattern= */ "");
  }

  private static void assertChecksum(
      Service service, String payload, String expectedChecksum, String omittedPattern) {
    String result =
        new String(service.execute(CONSTANT_CONTEXT, payload.getBytes(UTF_8)), UTF_8)
            .replaceFirst(omittedPattern, "");
    CRC32 checksum = new CRC32();
    checksum.update(result.replaceAll("(java[.]base/\\S+[.]java):\\d+", "$1").getBytes(UTF_8));
    assertThat("%08x".formatted(checksum.getValue()))
        .as("checksum of the result of %s:%n%s", payload, result)
        .isEqualTo(expectedChecksum);
  }
}
