package io.cordon.setup;

import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ExpiryHorizon;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.ServiceLoader;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A service version, as a spec or a change file gives it.
 *
 * @param jar null for a service on the class path
 */
public record ServiceSpec(ServiceVersion version, @Nullable ServiceJar jar) {
  /** Reads {@code {name or jar, settings}}. The path of a jar is relative to the file. */
  static ServiceSpec readService(SpecValue entry, List<ServiceSetting> defaultSettings)
      throws InvalidFileException {
    entry.checkKeys(List.of("name", "jar", "settings"));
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

  /** Selects the newest rules of the jar, or of this build for a service on the class path. */
  public ServiceSpec withCurrentRevision() {
    ServiceVersion.Builder current = version.toBuilder();
    if (jar != null) {
      current.setContainmentVersion(ServiceJar.CONTAINMENT_VERSION);
    }
    for (Service service :
        jar != null ? List.of(jar.getService()) : ServiceLoader.load(Service.class)) {
      if (service.getName().equals(version.getName())) {
        current.setRevision(service.getRevision());
      }
    }
    return new ServiceSpec(current.build(), jar);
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
