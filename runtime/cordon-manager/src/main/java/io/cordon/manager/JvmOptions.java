package io.cordon.manager;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The JVM options with which launchers start managers. */
public final class JvmOptions {
  private static final long MIN_HEAP_MIB = 512;

  /** Limited inlining shortens the warm-up, but slows the execution of large batches by a third. */
  private static final String ONE_CORE_OPTIONS =
      "-XX:\\+UseSerialGC|-Xm[ns].*|-XX:(FreqInlineSize|MaxInlineLevel|InlineSmallCode|LoopOptsCount|Per.*TrapLimit)=.*";

  private static final String OWN_MACHINE_OPTIONS =
      "-Xmn.*|-Dcordon.warm.up=.*|-XX:.*(G1|ExplicitGC|InitiatingHeap|MaxGCPause|MaxTenuring|InitialRAM|HeapFree|TrimNative).*";

  private static final long MIN_YOUNG_MIB = 64;
  private static final long MAX_SERIAL_YOUNG_MIB = 256;
  private static final long HEAP_MIB_PER_SERIAL_YOUNG_MIB = 12;
  private static final long INITIAL_SERIAL_OLD_MIB = 96;
  private static final long MAX_YOUNG_MIB = 2048;
  private static final int MAX_COLLECTOR_THREADS = 8;
  private static final long HEAP_MIB_PER_YOUNG_MIB = 8;
  private static final long INITIAL_OLD_MIB = 384;

  /**
   * With fewer cores per manager, compiling the same code in every JVM starves them for minutes.
   */
  private static final int MIN_CORES_FOR_C2 = 3;

  private JvmOptions() {}

  /** Returns the options for one of {@code managerCount} managers that share this machine. */
  public static List<String> getManagerOptions(int managerCount) {
    List<String> options = new ArrayList<>(readCommonOptions());
    if (managerCount > 1) {
      // The threads of many concurrent collectors would compete with each other.
      options.removeIf(option -> option.matches(OWN_MACHINE_OPTIONS));
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:+UseTransparentHugePages"));
      long memoryMib =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 20;
      // The heap grows on demand, and only a few managers hold much state, so the sum may exceed
      // memory.
      long heapMib = Math.max(MIN_HEAP_MIB, Math.min(memoryMib / 2, memoryMib / managerCount));
      options.add("-Xmx" + heapMib + "m");
      // Every thread pool of the JVM, the compilers' included, is sized from this.
      options.add(
          "-XX:ActiveProcessorCount="
              + Math.max(2, Runtime.getRuntime().availableProcessors() / managerCount));
      if (managerCount * MIN_CORES_FOR_C2 > Runtime.getRuntime().availableProcessors()) {
        long youngMib =
            Math.clamp(
                heapMib / HEAP_MIB_PER_SERIAL_YOUNG_MIB, MIN_YOUNG_MIB, MAX_SERIAL_YOUNG_MIB);
        options.add("-Xmn" + youngMib + "m");
        options.add("-Xms" + (youngMib + INITIAL_SERIAL_OLD_MIB) + "m");
        options.add("-XX:TieredStopAtLevel=1");
        options.add("-D" + Digests.NATIVE_SHA_256_PROPERTY + "=true");
      } else {
        useMultiCoreOptions(options, heapMib);
      }
    }
    return options;
  }

  /**
   * A collection copies the states' rewritten pages, whatever the young generation's size, and
   * stops every group of the host. So collections are rare, and use other managers' cores too.
   */
  private static void useMultiCoreOptions(List<String> options, long heapMib) {
    long youngMib = Math.min(MAX_YOUNG_MIB, heapMib / HEAP_MIB_PER_YOUNG_MIB);
    options.removeIf(option -> option.matches(ONE_CORE_OPTIONS));
    options.addAll(
        List.of(
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads="
                + Math.min(MAX_COLLECTOR_THREADS, Runtime.getRuntime().availableProcessors() / 2),
            "-Xmn" + youngMib + "m",
            "-Xms" + (youngMib + INITIAL_OLD_MIB) + "m"));
  }

  private static List<String> readCommonOptions() {
    try (InputStream input = requireNonNull(JvmOptions.class.getResourceAsStream("jvm.options"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
