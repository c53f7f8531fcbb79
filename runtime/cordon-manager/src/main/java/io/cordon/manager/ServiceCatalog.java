package io.cordon.manager;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.RuleSet;
import io.cordon.execution.ServiceResolver;
import io.cordon.manager.serviceprocess.CallTimeout;
import io.cordon.manager.serviceprocess.DisposableProcess;
import io.cordon.manager.serviceprocess.RemoteService;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds service versions by digest among the jars of a directory, and those without a digest on the
 * class path. File names do not matter, and a jar that is added later is found without a restart. A
 * jar's code runs only once its service or codec is requested.
 */
public final class ServiceCatalog implements ServiceResolver {
  /** Includes the start of a JVM on a busy host with one core. */
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(30);

  /** Exceeds the load of a jar after the start of a JVM. */
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  /** The directory of jars, in a host directory and next to a client's genesis file. */
  public static final String DIRECTORY_NAME = "services";

  private static final Logger LOG = LoggerFactory.getLogger(ServiceCatalog.class);
  private static final long SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private record FileVersion(long byteCount, FileTime modifiedTime) {}

  private final @Nullable Path directory;
  private final BooleanSupplier mayBlock;
  private final JdkCatalog jdks;
  private final ServiceResolver builtInServices = new ClassPathServiceResolver();
  private final Map<ByteString, ServiceJar> jarsByDigest = new ConcurrentHashMap<>();
  private final Map<Path, FileVersion> scannedFiles = new HashMap<>();
  private final AtomicReference<@Nullable ServiceVersion> firstJarVersion = new AtomicReference<>();
  private final AtomicBoolean processRequested = new AtomicBoolean();
  private final CallTimeout callTimeout = new CallTimeout(CALL_TIMEOUT);
  private long lastScanNs = System.nanoTime() - SCAN_INTERVAL_NS;

  /** Creates the catalog of a command. The directory may be null or absent. */
  public ServiceCatalog(@Nullable Path directory) {
    this(directory, () -> true, /* signsResults= */ false);
  }

  /**
   * Creates the catalog of a manager, which runs a jar only on a JDK that its version names. {@code
   * mayBlock} tells whether the calling thread may wait for a service to be loaded.
   */
  public ServiceCatalog(@Nullable Path directory, BooleanSupplier mayBlock) {
    this(directory, mayBlock, /* signsResults= */ true);
  }

  private ServiceCatalog(@Nullable Path directory, BooleanSupplier mayBlock, boolean signsResults) {
    jdks = new JdkCatalog(directory, signsResults);
    this.directory = directory;
    this.mayBlock = mayBlock;
  }

  public void addJar(ServiceJar jar) {
    jarsByDigest.putIfAbsent(jar.getDigest(), jar);
  }

  @Override
  public Optional<Service> findService(ServiceVersion version) {
    return version.getJarDigest().isEmpty()
        ? builtInServices.findService(version)
        : findJarService(version, RuleSet.CURRENT);
  }

  @Override
  public Optional<Service> findLegacyService(ServiceVersion version, RuleSet rules) {
    // Under containment version 0, only a process's first jar is constructed with the host's locale
    // and time zone. The legacy process must start with the jar that a manager loads first.
    if (version.getContainmentVersion() == 0
        && firstJarVersion.get() instanceof ServiceVersion first
        && startLoad(first, rules).orElse(null) instanceof JarLoad<Service> load
        && load.findResult(mayBlock.getAsBoolean()).isEmpty()
        && load.isPending()) {
      return Optional.empty();
    }
    return findJarService(version, rules);
  }

  /** Operators ask for these before they activate a jar, whose requests would wait for a JVM. */
  @Override
  public List<ByteString> listJarDigests() {
    List<ServiceJar> jars = listJars();
    if (!jars.isEmpty() && !processRequested.getAndSet(true)) {
      RemoteService.startProcess();
    }
    return jars.stream().map(ServiceJar::getDigest).toList();
  }

  @Override
  public List<ByteString> listJdkDigests() {
    return listJars().isEmpty() ? List.of() : List.copyOf(jdks.listJdks().keySet());
  }

  public Optional<ServiceJar> findJar(ServiceVersion version) {
    return findJarService(version, RuleSet.CURRENT)
        .flatMap(_ -> findJarByDigest(version.getJarDigest()));
  }

  private Optional<Service> findJarService(ServiceVersion version, RuleSet rules) {
    return startLoad(version, rules)
        .flatMap(load -> load.findResult(mayBlock.getAsBoolean()))
        .filter(service -> version.getName().equals(service.getName()));
  }

  private Optional<JarLoad<Service>> startLoad(ServiceVersion version, RuleSet rules) {
    return findJarByDigest(version.getJarDigest())
        .map(
            jar -> {
              firstJarVersion.compareAndSet(null, version);
              return jar.startServiceLoad(
                  new ServiceJar.Rules(
                      version.getContainmentVersion(),
                      rules,
                      jdks.getSelector(version.getJdkDigestsList())));
            });
  }

  public Optional<ServiceCodec> findCodec(ServiceVersion version) {
    return version.getJarDigest().isEmpty()
        ? builtInServices
            .findService(version)
            .map(service -> ServiceCodec.loadCodec(service.getName()))
        : findJarByDigest(version.getJarDigest()).flatMap(jar -> jar.findCodec(version.getName()));
  }

  @Override
  public <T> T runWithTimeout(Supplier<T> task) {
    return callTimeout.runTask(() -> DisposableProcess.runTask(task, TASK_TIMEOUT));
  }

  @Override
  public <T> T runWithSharedTimeout(Supplier<T> task) {
    return callTimeout.hasKilledProcess() ? runWithTimeout(task) : callTimeout.runTask(task);
  }

  private Optional<ServiceJar> findJarByDigest(ByteString digest) {
    if (!jarsByDigest.containsKey(digest)) {
      scanDirectory();
    }
    return Optional.ofNullable(jarsByDigest.get(digest));
  }

  /** Returns the jars in descending order of path. */
  public List<ServiceJar> listJars() {
    scanDirectory();
    return jarsByDigest.values().stream()
        .sorted(Comparator.comparing(ServiceJar::getFile).reversed())
        .toList();
  }

  /** A loaded jar stays loaded if its file is deleted. */
  private synchronized void scanDirectory() {
    if (System.nanoTime() - lastScanNs < SCAN_INTERVAL_NS) {
      return;
    }
    lastScanNs = System.nanoTime();
    if (directory == null || !Files.isDirectory(directory)) {
      return;
    }
    try (Stream<Path> files = Files.list(directory)) {
      files.filter(file -> file.toString().endsWith(".jar")).forEach(this::scanFile);
    } catch (IOException | UncheckedIOException e) {
      LOG.atWarn().addKeyValue("reason", e.toString()).log("cannot list the service jars");
    }
  }

  private void scanFile(Path file) {
    try {
      FileVersion version = new FileVersion(Files.size(file), Files.getLastModifiedTime(file));
      if (!version.equals(scannedFiles.put(file, version))) {
        addJar(ServiceJar.openJar(file));
      }
    } catch (IOException e) {
      if (e instanceof InvalidFileException invalid && invalid.isIoError()) {
        scannedFiles.remove(file);
      }
      LOG.atWarn().addKeyValue("reason", e.getMessage()).log("ignoring a service jar");
    }
  }
}
