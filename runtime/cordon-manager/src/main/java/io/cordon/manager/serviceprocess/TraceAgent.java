package io.cordon.manager.serviceprocess;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.manager.jdkhooks.TraceHooks;
import java.io.IOException;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;

/**
 * Installs {@link TraceHooks} in the process that replays releases up to 0.3.0. {@code
 * --patch-module} would disable the class data archive, which decides the order in which reflection
 * lists the JDK's methods.
 */
public final class TraceAgent {
  private TraceAgent() {}

  /** Makes the patch of {@code java.base} the agent's jar. */
  static void addManifest(JdkEditor editor) {
    editor.addEntry(
        JarFile.MANIFEST_NAME,
        "Premain-Class: %s\nCan-Redefine-Classes: true\n"
            .formatted(TraceAgent.class.getName())
            .getBytes(UTF_8));
  }

  static List<String> listJvmOptions(Path patchFile) {
    return List.of("-Xbootclasspath/a:" + patchFile, "-javaagent:" + patchFile + "=" + patchFile);
  }

  /** A failure ends the JVM before it runs a jar. */
  public static void premain(String patchFile, Instrumentation instrumentation)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(TraceHooks.class.getModule()),
        Map.of(),
        Map.of(),
        Set.of(),
        Map.of());
    try (JarFile patch = new JarFile(patchFile)) {
      for (ZipEntry entry : patch.stream().toList()) {
        if (entry.getName().startsWith("java/")) {
          Class<?> type =
              Class.forName(entry.getName().replaceFirst("[.]class$", "").replace('/', '.'));
          instrumentation.redefineClasses(
              new ClassDefinition(type, patch.getInputStream(entry).readAllBytes()));
        }
      }
    }
  }
}
