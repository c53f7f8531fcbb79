package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.RuleSet;
import io.cordon.manager.containment.JarClassLoader;
import io.cordon.manager.serviceprocess.Jdk;
import io.cordon.manager.serviceprocess.RemoteService;
import io.cordon.manager.serviceprocess.ServiceCode;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A service jar in memory. Its classes come from the bytes that were hashed, so replacing the file
 * cannot change the code of a version. They see the JDK and {@code io.cordon.api} only, so neither
 * another version nor this host's libraries can affect a result. This is not a sandbox.
 */
public final class ServiceJar {
  /** The newest value of a service version's {@code containment_version}. */
  public static final int CONTAINMENT_VERSION = Limits.CONTAINMENT_VERSION;

  private static final int MAX_BYTES = 128 << 20;

  /** Each value has its own class loaders and instances. */
  record Rules(int containmentVersion, RuleSet ruleSet, Jdk.Selector jdkSelector) {}

  private final Path file;
  private final ByteString digest;
  private final Map<String, byte[]> entries;

  private final Map<Rules, JarLoad<Service>> serviceLoads = new ConcurrentHashMap<>();

  private @Nullable JarLoad<List<ServiceCodec>> codecLoad;

  private ServiceJar(Path file, byte[] content) throws IOException {
    this.file = file;
    digest = ByteString.copyFrom(Digests.createSha256().digest(content));
    entries = readEntries(content);
  }

  /** Reads the jar, and instantiates its codecs and its service under the newest rules. */
  public static ServiceJar readJar(Path file) throws InvalidFileException {
    ServiceJar jar = openJar(file);
    jar.startServiceLoad(new Rules(CONTAINMENT_VERSION, RuleSet.CURRENT, Jdk.Selector.INSTALLED))
        .awaitResult();
    jar.startCodecLoad().awaitResult();
    return jar;
  }

  /** Reads the jar, and runs none of its code. */
  public static ServiceJar openJar(Path file) throws InvalidFileException {
    if (!FileChecks.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist or is not a regular file");
    }
    ServiceJar jar;
    try {
      jar = new ServiceJar(file, readContent(file));
    } catch (InvalidFileException e) {
      throw e;
    } catch (IOException | OutOfMemoryError | RuntimeException e) {
      throw JarLoad.createError(file, e.toString());
    }
    int serviceCount = jar.listProviderNames(Service.class).size();
    if (serviceCount != 1) {
      throw new InvalidFileException(
          file,
          "names %d classes in META-INF/services/%s, expected 1"
              .formatted(serviceCount, Service.class.getName()));
    }
    return jar;
  }

  private static byte[] readContent(Path file) throws InvalidFileException {
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw JarLoad.createError(file, "it is larger than " + MAX_BYTES + " bytes");
      }
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw InvalidFileException.wrapReadFailure(file, e);
    }
  }

  public Path getFile() {
    return file;
  }

  /** Copies the file to where a host or client in {@code directory} finds it. */
  public void installJar(Path directory) throws IOException {
    DurableFiles.syncWithParent(
        Files.copy(
            file,
            DurableFiles.createDirectories(directory.resolve(ServiceCatalog.DIRECTORY_NAME))
                .resolve(Digests.formatHex(digest) + ".jar")));
  }

  public ByteString getDigest() {
    return digest;
  }

  public Service getService() {
    return getService(CONTAINMENT_VERSION);
  }

  /** Throws {@link IllegalArgumentException} if the service cannot be instantiated. */
  public Service getService(int containmentVersion) {
    try {
      return startServiceLoad(
              new Rules(containmentVersion, RuleSet.CURRENT, Jdk.Selector.INSTALLED))
          .awaitResult();
    } catch (InvalidFileException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Does not instantiate the service, whose initializers may need a manager's heap. */
  public Optional<ServiceCodec> findCodec(String serviceName) {
    return startCodecLoad().findResult(/* mayBlock= */ true).orElse(List.of()).stream()
        .filter(codec -> codec.getServiceName().equals(serviceName))
        .findFirst();
  }

  JarLoad<Service> startServiceLoad(Rules rules) {
    return serviceLoads.compute(
        rules, (_, previous) -> JarLoad.startLoad(previous, file, () -> createService(rules)));
  }

  private synchronized JarLoad<List<ServiceCodec>> startCodecLoad() {
    codecLoad = JarLoad.startLoad(codecLoad, file, this::createCodecs);
    return codecLoad;
  }

  private Service createService(Rules rules) {
    int containmentVersion = rules.containmentVersion();
    if (Integer.compareUnsigned(containmentVersion, CONTAINMENT_VERSION) > 0) {
      throw new IllegalArgumentException(
          "containment_version is %d, limit %d".formatted(containmentVersion, CONTAINMENT_VERSION));
    }
    return RemoteService.loadService(
        new ServiceCode(
            entries,
            listProviderNames(Service.class).getFirst(),
            containmentVersion,
            rules.ruleSet(),
            rules.jdkSelector()));
  }

  private List<ServiceCodec> createCodecs() throws ReflectiveOperationException {
    ClassLoader loader = new JarClassLoader(entries, UnaryOperator.identity());
    List<ServiceCodec> codecs = new ArrayList<>();
    for (String name : listProviderNames(ServiceCodec.class)) {
      codecs.add(
          loader.loadClass(name).asSubclass(ServiceCodec.class).getConstructor().newInstance());
    }
    return codecs;
  }

  /**
   * {@link java.util.ServiceLoader} reads provider files through URLs, which entries in memory
   * lack.
   */
  private List<String> listProviderNames(Class<?> type) {
    byte[] content = entries.getOrDefault("META-INF/services/" + type.getName(), new byte[0]);
    return new String(content, UTF_8)
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  private static Map<String, byte[]> readEntries(byte[] content) throws IOException {
    Map<String, byte[]> entries = new HashMap<>();
    int remainingBytes = MAX_BYTES;
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(content))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        byte[] bytes = input.readNBytes(remainingBytes + 1);
        remainingBytes -= bytes.length;
        if (remainingBytes < 0) {
          throw new IOException("it expands to more than " + MAX_BYTES + " bytes");
        }
        entries.put(entry.getName(), bytes);
      }
    }
    return entries;
  }
}
