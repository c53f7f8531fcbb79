package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.serviceprocess.Jdk;
import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A service version, as a spec or a change file gives it.
 *
 * @param jar null for a service on the class path
 */
public record ServiceSpec(ServiceVersion version, @Nullable ServiceJar jar) {
  /**
   * Reads {@code {name or jar, settings, jdk_digests}}. The path of a jar is relative to the file.
   */
  static ServiceSpec readService(SpecValue entry, List<ServiceSetting> defaultSettings)
      throws InvalidFileException {
    entry.checkKeys(List.of("name", "jar", "settings", "jdk_digests"));
    ServiceVersion.Builder version = ServiceVersion.newBuilder();
    ServiceJar jar = null;
    if (entry.findField("jar") instanceof SpecValue path) {
      jar = ServiceJar.readJar(entry.file().resolveSibling(path.getText()));
      version.setName(jar.getService().getName()).setJarDigest(jar.getDigest());
      if (entry.findField("name") instanceof SpecValue name
          && !name.getText().equals(version.getName())) {
        throw name.createError(
            "name is '%s', but the jar has service '%s'"
                .formatted(name.getText(), version.getName()));
      }
    } else {
      version.setName(entry.getField("name").getText());
    }
    if (entry.findField("jdk_digests") instanceof SpecValue digests) {
      if (jar == null) {
        throw digests.createError("jdk_digests needs a jar");
      }
      for (SpecValue digest : digests.getItems()) {
        if (!digest.getText().matches("\\p{XDigit}{64}")) {
          throw digest.createError("expected the SHA-256 of a JDK's " + Jdk.IMAGE_PATH);
        }
        version.addJdkDigests(ByteString.fromHex(digest.getText()));
      }
    }
    if (entry.findField("settings") instanceof SpecValue settings) {
      for (SpecValue setting : new TreeMap<>(settings.getFields()).values()) {
        version.addSettingsBuilder().setName(setting.name()).setValue(setting.getText());
      }
    } else {
      version.addAllSettings(defaultSettings);
    }
    ServiceSpec service = new ServiceSpec(version.build(), jar).withCurrentRevision();
    try {
      service.validateSettings();
    } catch (IllegalArgumentException e) {
      throw entry.createError(String.valueOf(e.getMessage()));
    }
    return service;
  }

  /** Describes the service of the jar {@code file}, without settings. */
  public static ServiceSpec readJar(Path file) throws InvalidFileException {
    ServiceJar jar = ServiceJar.readJar(file);
    ServiceVersion.Builder version =
        ServiceVersion.newBuilder().setName(jar.getService().getName());
    return new ServiceSpec(version.setJarDigest(jar.getDigest()).build(), jar)
        .withCurrentRevision();
  }

  /**
   * Selects the newest rules of the jar, or of this build for a service on the class path. A jar
   * without a JDK gets this command's.
   */
  public ServiceSpec withCurrentRevision() {
    ServiceVersion.Builder current = version.toBuilder();
    if (jar != null) {
      current.setContainmentVersion(ServiceJar.CONTAINMENT_VERSION);
      Set<String> roles = new TreeSet<>(jar.getService().getRoles());
      ClientRoles.listBuiltInNames().forEach(roles::remove);
      current.clearRoles().addAllRoles(roles);
      if (version.getJdkDigestsCount() == 0) {
        current.addJdkDigests(computeInstalledJdkDigest());
      }
    }
    for (Service service :
        jar != null ? List.of(jar.getService()) : ServiceLoader.load(Service.class)) {
      if (service.getName().equals(version.getName())) {
        current.setRevision(service.getRevision());
      }
    }
    return new ServiceSpec(current.build(), jar);
  }

  private static ByteString computeInstalledJdkDigest() {
    try {
      return Jdk.readInstalledJdk().computeDigest();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public OptionalLong findRetentionMs() {
    return ExpiryHorizon.findRetentionMs(getService(), version);
  }

  public Service getService() {
    return jar != null
        ? jar.getService(version.getContainmentVersion())
        : new ClassPathServiceResolver()
            .findService(version)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "service '"
                            + version.getName()
                            + "' is not on the class path; give its jar"));
  }

  public ServiceCodec getCodec() {
    return jar == null
        ? ServiceCodec.loadCodec(version.getName())
        : jar.findCodec(version.getName())
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the jar of service '" + version.getName() + "' has no ServiceCodec"));
  }

  public void validateSettings() {
    Map<String, String> settings = new TreeMap<>();
    version
        .getSettingsList()
        .forEach(setting -> settings.put(setting.getName(), setting.getValue()));
    getService().validateSettings(settings);
  }

  /** Copies the jar, if there is one, to where a host or client in {@code directory} finds it. */
  void installJar(Path directory) throws IOException {
    if (jar != null) {
      jar.installJar(directory);
    }
  }
}
