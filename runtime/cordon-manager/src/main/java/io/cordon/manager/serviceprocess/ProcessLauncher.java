package io.cordon.manager.serviceprocess;

import io.cordon.manager.ChildJvms;
import io.cordon.manager.StandardError;
import io.cordon.manager.containment.LegacyFrames;
import io.cordon.manager.jdkhooks.JdkHooks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Starts the JVM of a {@link ServiceProcess}. */
final class ProcessLauncher {
  private static final long PATCH_TIMEOUT_SECONDS = 60;
  private static final long HEAP_MIB = Math.max(512, Runtime.getRuntime().maxMemory() / (4 << 20));

  private static final List<String> JVM_OPTIONS =
      List.of(
          // Optimized code would omit the messages of exceptions.
          "-XX:-OmitStackTraceInFastThrow",
          "-XX:+UseSerialGC",
          // Managers up to 0.3.0 had this option, so their calls allocated no less than a replay
          // does.
          "-XX:+UseCompactObjectHeaders",
          "-XX:-UsePerfData",
          "-Xms32m",
          "-Xmx" + HEAP_MIB + "m",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED");

  private static final List<String> DETERMINISM_OPTIONS =
      List.of(
          // Every identity hash is 1. A class data archive would contain others.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=2",
          "-Xshare:off",
          // Optimized code would skip the limit on buffers.
          "-XX:-OptimizeStringConcat");

  /** These options decide results, like {@link HostPatch}. */
  private static final List<String> HOST_ISOLATION_OPTIONS =
      List.of(
          "-Dfile.encoding=UTF-8",
          "-Dstderr.encoding=UTF-8",
          "-Dstdout.encoding=UTF-8",
          "-Duser.country=US",
          "-Duser.language=en",
          "-Duser.timezone=UTC",
          "-XX:ActiveProcessorCount=1",
          // A finalizer would change a jar's objects during a later request.
          "--finalization=disabled",
          // These intrinsics vary with the processor, or reveal the sign of a NaN.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:DisableIntrinsic=_dsin,_dcos,_dtan,_dtanh,_dcbrt,_dlog,_dlog10,_dexp,_dpow,"
              + "_dcopySign,_fcopySign,_floatToFloat16");

  /** Containment version 0 and the replays of earlier releases can depend on these options. */
  private static final Pattern HOST_OPTIONS =
      Pattern.compile("-Xss.*|-D(user[.]|file[.]encoding=).*");

  /** The manager's properties show whose child a process is. */
  private static final Pattern MANAGER_PROPERTIES = Pattern.compile("-Dcordon[.].*");

  private static final Map<ProcessKind, Patch> PATCHES_BY_KIND = new EnumMap<>(ProcessKind.class);

  /** The output of {@link JdkPatch}, which takes longer than the start of the process. */
  private record Patch(Jdk jdk, Map<String, byte[]> jarsByModule) {}

  private ProcessLauncher() {}

  static synchronized Process startJvm(ProcessKind kind, Jdk jdk, Path directory)
      throws IOException {
    List<String> options = new ArrayList<>(JVM_OPTIONS);
    List<String> modules = installPatch(kind, jdk, directory);
    if (kind == ProcessKind.RELEASE_0_3) {
      options.addAll(TraceAgent.listJvmOptions(directory.resolve(JdkEditor.BASE_MODULE + ".jar")));
    } else {
      options.addAll(DETERMINISM_OPTIONS);
      List<String> readers = new ArrayList<>(List.of("ALL-UNNAMED"));
      for (String module : modules) {
        options.add("--patch-module=" + module + "=" + directory.resolve(module + ".jar"));
        readers.add(module);
      }
      options.add(
          "--add-exports=java.base/"
              + JdkHooks.class.getPackageName()
              + "="
              + String.join(",", readers));
    }
    options.addAll(
        kind == ProcessKind.CURRENT ? HOST_ISOLATION_OPTIONS : listOwnOptions(HOST_OPTIONS));
    if (kind == ProcessKind.RELEASE_0_4) {
      // The call's ReplayMode decides whether a string's hash throws, and not the compiler.
      options.addAll(
          List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:DisableIntrinsic=_vectorizedHashCode"));
      options.add("-XX:MaxJavaStackTraceDepth=" + LegacyFrames.RECORDED_FRAME_COUNT);
    }
    if (kind == ProcessKind.CURRENT) {
      int concurrency = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
      options.add("-D" + Speculation.CONCURRENCY_PROPERTY + "=" + concurrency);
    }
    if (Boolean.getBoolean(RemoteService.INTERPRETER_PROPERTY)) {
      options.add("-Xint");
    }
    options.addAll(listOwnOptions(MANAGER_PROPERTIES));
    return startMainClass(options, ServiceProcessMain.class, kind, jdk, directory);
  }

  /** Writes the patch into {@code directory}, and returns the names of its modules. */
  private static List<String> installPatch(ProcessKind kind, Jdk jdk, Path directory)
      throws IOException {
    Patch patch = PATCHES_BY_KIND.get(kind);
    if (patch != null && patch.jdk().equals(jdk)) {
      for (Map.Entry<String, byte[]> jar : patch.jarsByModule().entrySet()) {
        Files.write(directory.resolve(jar.getKey() + ".jar"), jar.getValue());
      }
    } else {
      patch = new Patch(jdk, createPatch(kind, jdk, directory));
      jdk.checkUnchanged();
      PATCHES_BY_KIND.put(kind, patch);
    }
    return List.copyOf(patch.jarsByModule().keySet());
  }

  private static Map<String, byte[]> createPatch(ProcessKind kind, Jdk jdk, Path directory)
      throws IOException {
    List<String> options =
        List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xmx128m");
    Process process = startMainClass(options, JdkPatch.class, kind, jdk, directory);
    try {
      if (!process.waitFor(PATCH_TIMEOUT_SECONDS, TimeUnit.SECONDS) || process.exitValue() != 0) {
        throw new IOException("cannot write the patch of the JDK to " + directory);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(e.toString());
    } finally {
      process.destroyForcibly();
    }
    Map<String, byte[]> jarsByModule = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.jar")) {
      for (Path file : files) {
        jarsByModule.put(
            file.getFileName().toString().replaceFirst("[.]jar$", ""), Files.readAllBytes(file));
      }
    }
    return jarsByModule;
  }

  private static List<String> listOwnOptions(Pattern pattern) {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(pattern.asMatchPredicate())
        .toList();
  }

  private static Process startMainClass(
      List<String> options, Class<?> mainClass, ProcessKind kind, Jdk jdk, Path directory)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(jdk.home().resolve("bin/java").toString()));
    command.addAll(options);
    command.addAll(
        List.of(
            "-cp",
            ChildJvms.getClassPath(),
            mainClass.getName(),
            directory.toString(),
            kind.name()));
    ProcessBuilder builder =
        new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE);
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    if (!StandardError.isBuffered()) {
      return builder.start();
    }
    // A jar that prints must not wait for the reader of the manager's output.
    Process process =
        builder.redirectOutput(ProcessBuilder.Redirect.PIPE).redirectErrorStream(true).start();
    StandardError.startCopying(process.getInputStream());
    return process;
  }
}
