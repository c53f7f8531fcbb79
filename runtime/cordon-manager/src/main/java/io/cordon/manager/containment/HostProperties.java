package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.HostHooks;
import java.util.List;
import java.util.Properties;

/** Gives the service process the same system properties on every host and build of the JDK. */
public final class HostProperties {
  /** The JDK's feature release decides these. */
  private static final List<String> RETAINED_NAMES =
      List.of(
          "java.class.version",
          "java.specification.name",
          "java.specification.vendor",
          "java.specification.version",
          "java.vm.specification.name",
          "java.vm.specification.vendor",
          "java.vm.specification.version",
          "file.encoding",
          "file.separator",
          "line.separator",
          "path.separator",
          "user.country",
          "user.language",
          "user.timezone");

  private HostProperties() {}

  /** The JDK has copied the properties that it needs, such as its directory, during its start. */
  public static void replaceProperties() throws ReflectiveOperationException {
    String release = String.valueOf(Runtime.version().feature());
    Properties properties = new Properties();
    RETAINED_NAMES.forEach(name -> properties.setProperty(name, System.getProperty(name)));
    for (String name : List.of("java.version", "java.runtime.version", "java.vm.version")) {
      properties.setProperty(name, release);
    }
    for (String name :
        List.of("java.vendor", "java.vm.vendor", "java.runtime.name", "java.vm.name")) {
      properties.setProperty(name, "OpenJDK");
    }
    for (String name : List.of("java.home", "java.io.tmpdir", "user.dir", "user.home")) {
      properties.setProperty(name, HostHooks.ABSENT_DIRECTORY);
    }
    for (String prefix : List.of("native", "stderr", "stdin", "stdout", "sun.jnu")) {
      properties.setProperty(prefix + ".encoding", "UTF-8");
    }
    properties.setProperty("java.class.path", "");
    properties.setProperty("os.arch", "amd64");
    properties.setProperty("os.name", "Linux");
    properties.setProperty("os.version", "1.0");
    properties.setProperty("user.name", "cordon");
    System.setProperties(properties);
    JdkInternals.LOOKUP
        .findStaticVarHandle(Runtime.class, "version", Runtime.Version.class)
        .set(Runtime.Version.parse(release));
  }
}
