package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Json;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        "Write the directory of a host that generated its own key. For a rebuilt host, or one that was added after genesis, it asks the running cluster.")
final class InitHostCommand implements Callable<Integer> {
  private static final long TIMEOUT_MS = 10_000;

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The key from keygen.")
  Path keyFile;

  @Option(
      names = "--first-start",
      description =
          "State that the key has never run a manager of this cluster. It is implied while the FILE.unused that keygen wrote exists. Never use it to rebuild a host.")
  boolean firstStart;

  @Mixin OutputDirectoryOptions destination;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    Path outputDirectory = destination.getEmptyDirectory();
    UnusedKeyMarker marker = new UnusedKeyMarker(keyFile, publicKey);
    boolean keyUnused = firstStart || marker.isPresent();
    EpochChain chain = loadChain(publicKey, keyUnused);
    Roster roster = chain.getRoster();
    OptionalInt host = findHost(roster, publicKey);
    if (host.isEmpty()) {
      throw new InvalidFileException(
          keyFile, "is not the key of a current host; submit the change that adds it first");
    }
    if (marker.isPresent()) {
      marker.deleteMarker();
    }
    HostDirectory.createWithoutData(
        outputDirectory, chain, host.getAsInt(), privateKey, genesis.file);
    if (keyUnused) {
      HostDirectory.provisionData(outputDirectory);
    }
    String name = roster.getHost(host.getAsInt()).getName();
    ServiceCatalog catalog =
        new ServiceCatalog(genesis.file.resolveSibling(ServiceCatalog.DIRECTORY_NAME));
    for (ServiceJar jar : catalog.listJars()) {
      jar.installJar(outputDirectory);
    }
    List<String> lines =
        new ArrayList<>(List.of("Wrote " + outputDirectory + " for host " + name + "."));
    if (!keyUnused) {
      lines.add(
          "The host starts as one that has lost its disk, because keygen's %s is missing. If the key has never run a manager of this cluster, write the directory again with --first-start."
              .formatted(marker.getPath()));
    }
    output.printReport(
        Json.createObject()
            .put("host", name)
            .put("directory", outputDirectory.toString())
            .put("first_start", keyUnused),
        lines);
    return CordonCommand.EXIT_SUCCESS;
  }

  /**
   * A known host may have moved, but its cluster can be down, or not started if its key is unused.
   */
  private EpochChain loadChain(ByteString publicKey, boolean keyUnused) throws IOException {
    EpochChain knownChain = ClusterFiles.readIdentityWithEpochs(genesis.file).getKnownChain();
    boolean hostKnown = findHost(knownChain.getRoster(), publicKey).isPresent();
    if (hostKnown && keyUnused) {
      return knownChain;
    }
    try (CordonClient client = genesis.connectClient()) {
      return client.fetchStatus(TIMEOUT_MS).getChain();
    } catch (IOException e) {
      if (!hostKnown) {
        throw e;
      }
      return knownChain;
    }
  }

  private static OptionalInt findHost(Roster roster, ByteString publicKey) {
    return IntStream.range(0, roster.getHostCount())
        .filter(
            host ->
                roster.isActiveHost(host) && roster.getHost(host).getPublicKey().equals(publicKey))
        .findFirst();
  }
}
