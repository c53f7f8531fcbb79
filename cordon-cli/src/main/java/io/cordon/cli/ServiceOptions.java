package io.cordon.cli;

import io.cordon.cli.backup.CertifiedSnapshot;
import io.cordon.cli.setup.ServiceSpec;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ServiceVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --service-jar} option. */
final class ServiceOptions {
  @Option(
      names = "--service-jar",
      paramLabel = "FILE",
      description =
          "A version of the service; repeatable. Jars in services/ next to the genesis file are found without it.")
  List<Path> jarFiles = new ArrayList<>();

  /** Returns the service version that was active in a backup. */
  ServiceSpec loadService(Path genesisFile, CertifiedSnapshot snapshot)
      throws InvalidFileException {
    ServiceVersion version = snapshot.reader().getConfig().getService();
    if (version.getJarDigest().isEmpty()) {
      return new ServiceSpec(version, null);
    }
    return new ServiceSpec(
        version,
        createCatalog(genesisFile)
            .findJar(version)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the backup needs --service-jar with SHA-256 "
                            + Digests.formatHex(version.getJarDigest()))));
  }

  ServiceCatalog createCatalog(Path genesisFile) throws InvalidFileException {
    ServiceCatalog catalog =
        new ServiceCatalog(genesisFile.resolveSibling(ServiceCatalog.DIRECTORY_NAME));
    for (Path file : jarFiles) {
      catalog.addJar(ServiceJar.openJar(file));
    }
    return catalog;
  }
}
