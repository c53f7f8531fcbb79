package io.cordon.manager;

import java.nio.file.Path;

/** Locates what a child JVM of this build needs. */
public final class ChildJvms {
  private ChildJvms() {}

  public static Path getJavaHome() {
    return Path.of(System.getProperty("java.home"));
  }

  public static String getJavaCommand() {
    return getJavaHome().resolve("bin/java").toString();
  }

  /** The launcher names the installed jars if this JVM runs copies in a cache, which may vanish. */
  public static String getClassPath() {
    return System.getProperty("cordon.installed.class.path", System.getProperty("java.class.path"));
  }
}
