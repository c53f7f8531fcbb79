package io.cordon.cli;

import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.files.InvalidFileException;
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

  ServiceCatalog createCatalog(Path genesisFile) throws InvalidFileException {
    ServiceCatalog catalog =
        new ServiceCatalog(genesisFile.resolveSibling(ServiceCatalog.DIRECTORY_NAME));
    for (Path file : jarFiles) {
      catalog.addJar(ServiceJar.openJar(file));
    }
    return catalog;
  }
}
