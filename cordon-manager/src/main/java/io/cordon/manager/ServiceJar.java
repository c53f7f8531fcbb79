package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.manager.containment.CallMeter;
import io.cordon.manager.containment.ClassInstrumenter;
import io.cordon.manager.containment.MeteredService;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A service jar in memory. Its classes come from the bytes that were hashed, so replacing the file
 * cannot change the code of a version. They see the JDK and {@code io.cordon.api} only, so neither
 * another version nor this host's libraries can affect a result. This is not a sandbox.
 */
public final class ServiceJar {
  private static final int MAX_BYTES = 128 << 20;
  private static final String API_PREFIX = Service.class.getPackageName() + ".";

  private final Path file;
  private final ByteString digest;
  private final List<Service> services;
  private final List<ServiceCodec> codecs;

  private ServiceJar(Path file, byte[] content) throws IOException, ReflectiveOperationException {
    this.file = file;
    digest = ByteString.copyFrom(Digests.createSha256().digest(content));
    Map<String, byte[]> entries = readEntries(content);
    Loader loader = new Loader(entries, /* instrumented= */ true);
    services =
        CallMeter.meterCall(() -> loader.createProviders(Service.class)).stream()
            .<Service>map(MeteredService::new)
            .toList();
    codecs = new Loader(entries, /* instrumented= */ false).createProviders(ServiceCodec.class);
  }

  /** Loads the jar in a new class loader, and instantiates its services and codecs. */
  public static ServiceJar readJar(Path file) throws InvalidFileException {
    if (!Files.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist or is not a regular file");
    }
    ServiceJar jar;
    try {
      if (Files.size(file) > MAX_BYTES) {
        throw new IOException("it is larger than " + MAX_BYTES + " bytes");
      }
      jar = new ServiceJar(file, Files.readAllBytes(file));
    } catch (IOException | ReflectiveOperationException | Error | RuntimeException e) {
      throw new InvalidFileException(
          file,
          "cannot be loaded as a service jar: " + Objects.requireNonNullElse(e.getCause(), e));
    }
    if (jar.services.size() != 1) {
      throw new InvalidFileException(
          file,
          "names %d classes in META-INF/services/%s, expected 1"
              .formatted(jar.services.size(), Service.class.getName()));
    }
    return jar;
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
    return services.getFirst();
  }

  public Optional<ServiceCodec> findCodec() {
    return codecs.stream()
        .filter(codec -> codec.getServiceName().equals(getService().getName()))
        .findFirst();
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

  private static final class Loader extends ClassLoader {
    private final Map<String, byte[]> entries;

    private final @Nullable ClassInstrumenter instrumenter;

    Loader(Map<String, byte[]> entries, boolean instrumented) {
      super(getPlatformClassLoader());
      instrumenter = instrumented ? new ClassInstrumenter(this::getResourceAsStream) : null;
      this.entries = entries;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (name.startsWith(API_PREFIX) || name.equals(CallMeter.class.getName())) {
        return CallMeter.class.getClassLoader().loadClass(name);
      }
      byte[] bytes = entries.get(name.replace('.', '/') + ".class");
      if (bytes == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] code = instrumenter == null ? bytes : instrumenter.instrumentClass(bytes);
      return defineClass(name, code, 0, code.length);
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
      byte[] bytes = entries.get(name);
      return bytes == null ? null : new ByteArrayInputStream(bytes);
    }

    /**
     * {@link java.util.ServiceLoader} reads provider files through URLs, which entries in memory
     * lack.
     */
    <T> List<T> createProviders(Class<T> type) throws ReflectiveOperationException {
      byte[] file = entries.getOrDefault("META-INF/services/" + type.getName(), new byte[0]);
      List<T> providers = new ArrayList<>();
      for (String line : new String(file, UTF_8).lines().toList()) {
        String name = line.replaceFirst("#.*", "").strip();
        if (!name.isEmpty()) {
          providers.add(loadClass(name).asSubclass(type).getConstructor().newInstance());
        }
      }
      return providers;
    }
  }
}
