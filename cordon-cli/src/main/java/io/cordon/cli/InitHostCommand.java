package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init-host",
    description =
        "Write the directory of a host that generated its own key. For a host that was added after genesis, it asks the running cluster.")
final class InitHostCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The key from keygen.")
  Path keyFile;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    Path outputDirectory = destination.getEmptyDirectory();
    Roster roster = genesis.readIdentity().getGenesisRoster();
    OptionalInt host = findHost(roster, publicKey);
    if (host.isPresent()) {
      HostDirectory.createDirectory(
          outputDirectory, roster.getHost(host.getAsInt()).getName(), privateKey, genesis.file);
    } else {
      EpochChain chain;
      try (CordonClient client = genesis.connectClient()) {
        chain = client.fetchStatus(TIMEOUT_MS).getChain();
      }
      roster = chain.getRoster();
      host = findHost(roster, publicKey);
      if (host.isEmpty()) {
        throw new InvalidFileException(
            keyFile, "is not the key of a current host; submit the change that adds it first");
      }
      HostDirectory.createForAddedHost(
          outputDirectory, roster, host.getAsInt(), privateKey, genesis.file);
      EpochFile.writeEpochs(chain, outputDirectory.resolve(GenesisFile.FILE_NAME));
    }
    String name = roster.getHost(host.getAsInt()).getName();
    ServiceCatalog catalog =
        new ServiceCatalog(genesis.file.resolveSibling(ServiceCatalog.DIRECTORY_NAME));
    for (ServiceJar jar : catalog.listJars()) {
      jar.installJar(outputDirectory);
    }
    output.printReport(
        Json.createObject().put("host", name).put("directory", outputDirectory.toString()),
        List.of("Wrote " + outputDirectory + " for host " + name + "."));
    return CordonCommand.EXIT_SUCCESS;
  }

  private static OptionalInt findHost(Roster roster, ByteString publicKey) {
    return IntStream.range(0, roster.getHostCount())
        .filter(
            host ->
                roster.isActiveHost(host) && roster.getHost(host).getPublicKey().equals(publicKey))
        .findFirst();
  }
}
