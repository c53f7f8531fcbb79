package io.cordon.cli;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Access;
import io.cordon.gateway.CallerFiles;
import io.cordon.gateway.CallerLoader;
import io.cordon.gateway.Callers;
import io.cordon.gateway.CredentialReloader;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.GatewayBackend;
import io.cordon.gateway.ServerCertificate;
import io.cordon.gateway.TraceExporter;
import io.cordon.operations.request.ActiveCodec;
import io.cordon.operations.request.GatewayRefresher;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import sun.misc.Signal;

@Command(
    name = "gateway",
    description = "Serve HTTP/JSON for one or many client keys, and verify every receipt.")
final class GatewayCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.+):(\\d{1,5})");

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin RequestTimingOptions timing;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "PATH",
      description =
          "A client key file, or a directory in which each NAME.key has a NAME.token or a client certificate NAME.crt. A key with neither gets a new token. Changed files are reloaded within 2 s, and all on SIGHUP.")
  Path keyPath;

  @Option(
      names = "--access-log",
      paramLabel = "FILE",
      description = "Append a JSON line, without request data, for each request.")
  @Nullable Path accessLogFile;

  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description =
          "Export traces to this OpenTelemetry collector, such as http://localhost:4318. Default: OTEL_EXPORTER_OTLP_ENDPOINT.")
  @Nullable String otlpEndpoint;

  @Option(
      names = "--revocation-file",
      paramLabel = "FILE",
      description =
          "Stores the revoked receipts. Default: gateway.revoked in the key directory, or the token file with .revoked in place of .token.")
  @Nullable Path revocationFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Default: ${DEFAULT-VALUE}. An address other than loopback needs TLS.")
  String listenAddress = "127.0.0.1:8080";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "The bearer token that callers must send. An absent file is created. Default: the key file, with .token in place of .key.")
  @Nullable Path tokenFile;

  @Option(
      names = "--tls-keystore",
      paramLabel = "FILE",
      description = "Serve HTTPS with this PKCS #12 key and certificate.")
  @Nullable Path keyStoreFile;

  @Option(
      names = "--tls-password-file",
      paramLabel = "FILE",
      description = "The password of --tls-keystore.")
  @Nullable Path passwordFile;

  @Option(
      names = "--allowed-host",
      paramLabel = "NAME",
      description =
          "Without TLS, accept this Host header besides loopback names, as from a local proxy.")
  List<String> hostNames = new ArrayList<>();

  @Spec CommandSpec command;

  private boolean hasKeyDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = parseAddress();
    hostNames.add(address.getHostString());
    Gateway.Settings settings = timing.getSettings();
    try (CordonClient client = genesis.connectClient(ClientOptions.DEFAULTS)) {
      ActiveCodec codec = new ActiveCodec(client, services.createCatalog(genesis.file));
      GatewayBackend backend = GatewayBackend.createForClient(client);
      CallerLoader loader = loadCallers(client);
      Access access =
          new Access(loader.getCallers(), readCertificate(loader.getCallers()), hostNames);
      CredentialReloader reloader =
          new CredentialReloader(
              this::listCallerFiles, loader, access.tls(), command.commandLine().getErr()::println);
      Signal.handle(new Signal("HUP"), _ -> reloader.reloadCredentials(/* forced= */ true));
      Gateway.OutputFiles files = new Gateway.OutputFiles(getRevocationFile(), accessLogFile);
      client.startTracking();
      client.refreshClients();
      Gateway gateway;
      try {
        gateway =
            new Gateway(
                address,
                backend,
                codec,
                settings,
                access,
                files,
                TraceExporter.createExporter(otlpEndpoint));
      } catch (InvalidFileException e) {
        throw e;
      } catch (IOException e) {
        throw new IOException("cannot listen on " + listenAddress + ": " + e.getMessage(), e);
      }
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    gateway.close();
                    client.close();
                  }));
      command
          .commandLine()
          .getOut()
          .printf(
              "Listening on %s://%s:%d%nCallers send 'Authorization: Bearer TOKEN', with the token in %s%n",
              access.getScheme(),
              address.getHostString(),
              gateway.getAddress().getPort(),
              hasKeyDirectory ? keyPath.resolve("NAME.token") : getTokenFile());
      new GatewayRefresher(client, genesis.file, command.commandLine().getErr()::println)
          .refreshForever(codec, reloader);
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  /** One usable key suffices, so that one caller's file cannot stop the others after a restart. */
  private CallerLoader loadCallers(CordonClient client) throws IOException {
    hasKeyDirectory = Files.isDirectory(keyPath);
    if (hasKeyDirectory && tokenFile != null) {
      throw new IllegalArgumentException("--token-file is for one key, but --key is a directory");
    }
    CallerLoader loader = new CallerLoader(client.getCluster());
    loader.loadCallers(listCallerFiles(), /* readsUnchangedFiles= */ true);
    if (loader.getCallers().countKeys() == 0) {
      throw new IllegalArgumentException(
          loader.getCallers().listErrors().stream()
              .findFirst()
              .orElse(keyPath + ": has no .key file"));
    }
    return loader;
  }

  private List<CallerFiles> listCallerFiles() throws IOException {
    return hasKeyDirectory
        ? CallerFiles.listDirectory(keyPath)
        : List.of(new CallerFiles(keyPath, getTokenFile(), null, /* isShared= */ false));
  }

  private Path getRevocationFile() {
    if (revocationFile != null) {
      return revocationFile;
    }
    return hasKeyDirectory
        ? keyPath.resolve("gateway.revoked")
        : Path.of(getTokenFile().toString().replaceFirst("\\.token$", "") + ".revoked");
  }

  private Path getTokenFile() {
    return tokenFile != null ? tokenFile : CallerFiles.replaceKeySuffix(keyPath, ".token");
  }

  private @Nullable ServerCertificate readCertificate(Callers callers) throws IOException {
    if ((keyStoreFile == null) != (passwordFile == null)) {
      throw new IllegalArgumentException("--tls-keystore and --tls-password-file go together");
    }
    return keyStoreFile == null || passwordFile == null
        ? null
        : new ServerCertificate(keyStoreFile, passwordFile, callers);
  }

  private InetSocketAddress parseAddress() {
    Matcher matcher = HOST_AND_PORT.matcher(listenAddress);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException("--listen is '" + listenAddress + "', expected HOST:PORT");
    }
    InetSocketAddress address =
        new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("--listen host '" + matcher.group(1) + "' is unknown");
    }
    return address;
  }
}
