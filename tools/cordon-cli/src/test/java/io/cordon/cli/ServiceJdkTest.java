package io.cordon.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.manager.JdkCopies;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.serviceprocess.Jdk;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A manager runs a jar only on a build of the JDK that the service version names. */
class ServiceJdkTest {
  private static final String MONTH_HASH =
      "java.time.Month.DECEMBER.getDisplayName(java.time.format.TextStyle.FULL, java.util.Locale.GERMAN).hashCode()";

  @TempDir static Path directory;
  private static ServiceJar jar;
  private static ByteString installedDigest;
  private static Path otherHome;
  private static ByteString otherDigest;

  /** The other build has another name for one month. */
  @BeforeAll
  static void createOtherBuild() throws Exception {
    jar = ServiceJar.openJar(CounterJars.buildJar(directory.resolve("a.jar"), MONTH_HASH, ""));
    installedDigest = Jdk.readInstalledJdk().computeDigest();
    otherHome = JdkCopies.copyJdk(Jdk.readInstalledJdk(), directory);
    Path image = otherHome.resolve(Jdk.IMAGE_PATH);
    String content = Files.readString(image, ISO_8859_1);
    Files.delete(image);
    Files.writeString(image, content.replace("Dezember", "Dezembar"), ISO_8859_1);
    otherDigest = Jdk.readJdk(otherHome).computeDigest();
  }

  @AfterAll
  static void stopProcessesOfOtherBuild() {
    ProcessHandle.current()
        .children()
        .filter(child -> child.info().command().orElse("").startsWith(directory.toString()))
        .forEach(
            child -> {
              child.destroyForcibly();
              child.onExit().join();
            });
  }

  @Test
  void aManagerWithOnlyAnotherBuildExecutesNothing() {
    ServiceCatalog manager = new ServiceCatalog(/* directory= */ null, () -> true);
    manager.addJar(jar);
    assertThat(manager.listJdkDigests()).containsExactly(installedDigest);
    assertThat(manager.findService(createVersion(otherDigest))).isEmpty();
    assertThat(manager.findService(createVersion(otherDigest, installedDigest))).isPresent();
  }

  @Test
  void eachVersionRunsOnItsOwnBuildUntilThatIsGone() throws IOException {
    ServiceCatalog manager = new ServiceCatalog(directory, () -> true);
    assertThat(manager.listJdkDigests()).containsExactly(installedDigest, otherDigest);
    Service installed = manager.findService(createVersion(installedDigest)).orElseThrow();
    Service other = manager.findService(createVersion(otherDigest)).orElseThrow();
    assertThat(ServiceProcessProbe.readResult(installed, "a")).isEqualTo("Dezember".hashCode());
    assertThat(ServiceProcessProbe.readResult(other, "a")).isEqualTo("Dezembar".hashCode());

    Path image = otherHome.resolve(Jdk.IMAGE_PATH);
    Files.delete(image);
    Files.createSymbolicLink(image, Jdk.readInstalledJdk().home().resolve(Jdk.IMAGE_PATH));
    stopProcessesOfOtherBuild();

    assertThatThrownBy(other::getRevision)
        .isInstanceOf(InternalError.class)
        .rootCause()
        .hasMessageContainingAll(
            "needs a JDK", Digests.formatHex(otherDigest), Digests.formatHex(installedDigest));
  }

  @Test
  void aCommandWithoutTheBuildUsesTheInstalledOne() {
    ServiceCatalog command = new ServiceCatalog(/* directory= */ null);
    command.addJar(jar);
    Service service = command.findService(createVersion(otherDigest)).orElseThrow();
    assertThat(ServiceProcessProbe.readResult(service, "a")).isEqualTo("Dezember".hashCode());
  }

  private static ServiceVersion createVersion(ByteString... jdkDigests) {
    return ServiceVersion.newBuilder()
        .setName("counter")
        .setContainmentVersion(ServiceJar.CONTAINMENT_VERSION)
        .setJarDigest(jar.getDigest())
        .addAllJdkDigests(List.of(jdkDigests))
        .build();
  }
}
