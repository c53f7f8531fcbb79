package io.cordon.manager.serviceprocess;

import io.cordon.execution.ServiceFailures;
import io.cordon.manager.containment.CallMeter;
import io.cordon.manager.containment.HostProperties;
import io.cordon.manager.containment.LegacyFrames;
import io.cordon.manager.containment.LegacyOuterFrames;
import io.cordon.manager.jdkhooks.FileHooks;
import io.cordon.manager.jdkhooks.HostHooks;
import io.cordon.manager.jdkhooks.JdkHooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleFinder;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;

/** The main class of the service process. It exits when its parent's end of stdin is closed. */
final class ServiceProcessMain {
  private ServiceProcessMain() {}

  /** The arguments are the directory of the socket, and the {@link ProcessKind}. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    ProcessKind kind = ProcessKind.valueOf(arguments[1]);
    if (kind != ProcessKind.RELEASE_0_3 && System.identityHashCode(new Object()) != 1) {
      throw new IllegalStateException("this JVM ignores -XX:hashCode=2");
    }
    JdkHooks.setOversizeHandler(CallMeter::countOversizedBuffer);
    JdkHooks.setArrayHandler(CallMeter::countOversizedArray);

    HostHooks.setHandlers(CallMeter::refuseJdkCall, CallMeter::recordCaughtFailure);
    FileHooks.setResourceCondition(CallMeter::refusesHostAccess);
    if (kind == ProcessKind.RELEASE_0_4) {
      LegacyFrames.installTranslator();
    } else if (kind == ProcessKind.RELEASE_0_3) {
      LegacyOuterFrames.installTranslator();
    }
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> haltProcess(thrown));
    Path directory = Path.of(arguments[0]);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> ProcessDirectory.deleteDirectory(directory)));
    try {
      ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
      server.bind(UnixDomainSocketAddress.of(directory.resolve(ServiceProcess.SOCKET_NAME)));
      if (kind == ProcessKind.CURRENT) {
        // The JDK caches the finder. Without java.home, its creation throws an InternalError.
        var _ = ModuleFinder.ofSystem();
        Speculation.enableSpeculation();
        HostProperties.replaceProperties();
      }
      Thread.ofPlatform().name("cordon-accept").daemon().start(() -> acceptConnections(server));
      var _ = System.in.read();
    } finally {
      ProcessDirectory.deleteDirectory(directory);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void acceptConnections(ServerSocketChannel server) {
    try {
      while (true) {
        Connection connection = new Connection(server.accept());
        Thread.ofPlatform().daemon().start(() -> CallHandler.acceptConnection(connection));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The parent must not wait for a thread that has ended. It repeats its calls in a new process.
   */
  private static void haltProcess(Throwable thrown) {
    try {
      System.err.println("the service process failed: " + ServiceFailures.describeFailure(thrown));
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
