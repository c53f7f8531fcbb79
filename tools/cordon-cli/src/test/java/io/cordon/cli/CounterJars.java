package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Compiles variants of the example service. */
final class CounterJars {
  /** An expression that retains arrays of 96 MiB until the heap is full. */
  static final String EXHAUST_HEAP =
      "java.util.stream.Stream.generate(() -> new java.util.concurrent.atomic.AtomicLongArray(12 << 20)).toList()";

  static final Path EXAMPLE = Path.of("../../examples/counter");

  private CounterJars() {}

  /**
   * Writes the jar of a counter that adds {@code stepExpression}; {@code fields} are extra
   * declarations.
   */
  static Path buildJar(Path jarFile, String stepExpression, String fields) throws IOException {
    return compileJar(
        jarFile,
        readExampleSource("CounterService")
            .replace("count + STEP", "count + " + stepExpression)
            .replace("private static final", fields + " private static final"));
  }

  /** Writes the jar of the example, with {@code serviceSource} as its service. */
  static Path compileJar(Path jarFile, String serviceSource) throws IOException {
    return compileJar(jarFile, serviceSource, readExampleSource("CounterCodec"));
  }

  static String readExampleSource(String className) throws IOException {
    return Files.readString(EXAMPLE.resolve("src/example/" + className + ".java"));
  }

  static Path compileJar(Path jarFile, String serviceSource, String codecSource)
      throws IOException {
    Path classes = Files.createTempDirectory(jarFile.getParent(), "classes");
    Path source = Files.writeString(classes.resolve("CounterService.java"), serviceSource);
    runTool(
        "javac",
        "-cp",
        System.getProperty("java.class.path"),
        "-proc:none",
        "-d",
        classes.toString(),
        source.toString(),
        Files.writeString(classes.resolve("CounterCodec.java"), codecSource).toString());
    runTool(
        "jar",
        "cf",
        jarFile.toString(),
        "-C",
        classes.toString(),
        "example",
        "-C",
        EXAMPLE.resolve("resources").toString(),
        ".");
    return jarFile;
  }

  /**
   * Returns an expression for the host's real property {@code name}, which the JDK keeps privately.
   */
  static String createPropertyReader(String name) {
    return """
        ((java.util.function.Supplier<String>) () -> {
          try {
            var field = java.lang.invoke.MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
            field.setAccessible(true);
            return "" + ((java.lang.invoke.MethodHandles.Lookup) field.get(null))
                .unreflect(Class.forName("jdk.internal.misc.VM").getMethod("getSavedProperty", String.class))
                .invoke("%s");
          } catch (Throwable e) { throw new IllegalStateException(e); }
        }).get()"""
        .formatted(name);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(
            java.util.spi.ToolProvider.findFirst(name)
                .orElseThrow()
                .run(System.out, System.err, arguments))
        .isZero();
  }
}
