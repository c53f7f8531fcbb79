package io.cordon.manager.jdkhooks;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The methods that the patched JDK calls before it accesses a file or a resource. The JDK loads its
 * own classes and data on a jar's threads too, so the stack decides who wants the access.
 */
public final class FileHooks {
  /** Read before the service process replaces its properties. */
  private static final String JDK_DIRECTORY = System.getProperty("java.home");

  private static final String HOOK_PACKAGE = "io.cordon.manager.jdkhooks.";
  private static final String LOADER_PACKAGE = "jdk.internal.loader.";

  /**
   * The JDK's classes that access files for their own purposes. A path's URI ignores the result.
   */
  private static final String[] EXEMPT_PREFIXES = {
    LOADER_PACKAGE, "java.util.ServiceLoader", "sun.nio.fs.UnixUriUtils"
  };

  /** The classes that pass on their caller's request for a resource. */
  private static final String[] DELEGATING_PREFIXES = {
    HOOK_PACKAGE,
    LOADER_PACKAGE,
    "java.lang.Class",
    "java.lang.Module",
    "jdk.internal.reflect.",
    "java.lang.reflect."
  };

  private static volatile @Nullable BooleanSupplier hidesResources;

  private FileHooks() {}

  /** {@code condition} tells whether the current call may not read the host's resources. */
  public static void setResourceCondition(BooleanSupplier condition) {
    hidesResources = condition;
  }

  /** Refuses the access unless the JDK needs it, which happens in another call on each host. */
  public static void checkFileAccess(String path) {
    if (!(Thread.currentThread() instanceof ServiceThread) || isAbsentPath(path)) {
      return;
    }
    for (StackTraceElement frame : HostHooks.listAllFrames()) {
      if (HostHooks.isJarFrame(frame)) {
        HostHooks.refuseCall("a file of the host");
        return;
      }
      if (frame.getMethodName().equals("<clinit>") || hasPrefix(frame, EXEMPT_PREFIXES)) {
        return;
      }
    }
  }

  /** Returns whether {@code path} must not exist, even on a host that has such a directory. */
  public static boolean isAbsentPath(String path) {
    return Thread.currentThread() instanceof ServiceThread
        && path.startsWith(HostHooks.ABSENT_DIRECTORY);
  }

  /** Replaces an absent path with the empty one, for which each system call fails with ENOENT. */
  public static byte[] replaceSystemPath(byte[] path) {
    return Thread.currentThread() instanceof ServiceThread
            && isAbsentPath(new String(path, StandardCharsets.ISO_8859_1))
        ? new byte[0]
        : path;
  }

  /** Precedes the opening of a stream, and throws the exception of a file that does not exist. */
  public static void checkFilePresent(@Nullable File file) throws FileNotFoundException {
    if (file != null && isAbsentPath(file.getPath())) {
      throw new FileNotFoundException(file.getPath().concat(" (No such file or directory)"));
    }
  }

  /** Returns the name of an absent resource if a jar asks the JDK's class loaders itself. */
  public static String replaceResourceName(String name) {
    if (Thread.currentThread() instanceof ServiceThread
        && hidesResources instanceof BooleanSupplier condition) {
      for (StackTraceElement frame : HostHooks.listAllFrames()) {
        if (!hasPrefix(frame, DELEGATING_PREFIXES)) {
          return HostHooks.isJarFrame(frame) && condition.getAsBoolean() ? "nonexistent" : name;
        }
      }
    }
    return name;
  }

  /** Returns the directory that the JDK's other code no longer finds. */
  public static String getJdkDirectory() {
    return JDK_DIRECTORY;
  }

  /** Returns the JDK's {@code cacerts} instead of {@code absentPath}, if the call may read it. */
  public static String selectTrustStore(String absentPath) {
    return refusesHostAccess() ? absentPath : getTrustStore();
  }

  public static String getTrustStore() {
    return JDK_DIRECTORY.concat("/lib/security/cacerts");
  }

  /** Returns a class without a code source in place of one of the JDK or of Cordon. */
  public static Class<?> hideCodeSource(Class<?> type) {
    return Thread.currentThread() instanceof ServiceThread
            && type.getClassLoader() instanceof ClassLoader loader
            && loader.getName() != null
            && refusesHostAccess()
        ? Object.class
        : type;
  }

  /** Precedes the lookup of {@code hostName}, which {@code URL.equals} needs too. */
  public static void checkNameLookup(String hostName) throws UnknownHostException {
    if (refusesHostAccess()) {
      throw new UnknownHostException(hostName);
    }
  }

  /** Replaces the host's {@code java.security}. */
  public static void loadSecurityProperties(Properties properties) throws IOException {
    try (InputStream input = FileHooks.class.getResourceAsStream("security.properties")) {
      properties.load(requireNonNull(input));
    }
  }

  public static boolean refusesHostAccess() {
    return hidesResources instanceof BooleanSupplier condition && condition.getAsBoolean();
  }

  private static boolean hasPrefix(StackTraceElement frame, String[] prefixes) {
    for (String prefix : prefixes) {
      if (frame.getClassName().startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
