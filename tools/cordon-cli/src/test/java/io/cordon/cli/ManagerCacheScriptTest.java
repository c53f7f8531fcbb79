package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code create-manager-cache} with a launcher that records its JVM options and fails. */
class ManagerCacheScriptTest {
  @Test
  void onlyTheTemporaryDirectoryOfTheJvmOptionsIsKept(@TempDir Path root) throws Exception {
    Path programs = Files.createDirectory(root.resolve("bin"));
    Path library = Files.createDirectory(root.resolve("lib"));
    Path script =
        Files.copy(Path.of("../../packaging/create-manager-cache"), programs.resolve("script"));
    Files.copy(Path.of("../../bin/launcher.sh"), library.resolve("launcher.sh"));
    Files.copy(Path.of("../../packaging/class-cache.sh"), library.resolve("class-cache.sh"));
    Files.createFile(library.resolve("cordon.jar"));
    Path launcher =
        Files.writeString(
            programs.resolve("cordon"),
            "#!/bin/sh\necho \"$CORDON_JAVA_OPTIONS\" >\"$XDG_CACHE_HOME/options\"\nexit 1\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder builder = new ProcessBuilder("bash", script.toString());
    builder.environment().remove("CORDON_NO_CLASS_CACHE");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("XDG_CACHE_HOME", root.toString());
    builder.environment().put("CORDON_JAVA_OPTIONS", "-Xmx8g -Djava.io.tmpdir=/var/native -Xms8g");

    assertThat(builder.start().waitFor()).isEqualTo(1);
    assertThat(root.resolve("options")).hasContent("-Xmx256m -Djava.io.tmpdir=/var/native");
  }
}
