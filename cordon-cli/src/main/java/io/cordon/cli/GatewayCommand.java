package io.cordon.cli;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.gateway.Access;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.GatewayBackend;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "gateway",
    description = "Serve HTTP/JSON for one client key, and verify every receipt.")
final class GatewayCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.+):(\\d{1,5})");

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin ClientKeyOptions keyOptions;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Default: ${DEFAULT-VALUE}. An address other than loopback needs a token and TLS.")
  String listenAddress = "127.0.0.1:8080";

  @Option(names = "--token-file", paramLabel = "FILE", description = "Require this bearer token.")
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

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = parseAddress();
    Access access = readAccess();
    access.checkAddress(address);
    Gateway.Settings settings = keyOptions.getSettings();
    try (CordonClient client = genesis.connectClient(ClientOptions.DEFAULTS)) {
      ActiveCodec codec = new ActiveCodec(client, services.createCatalog(genesis.file));
      GatewayBackend backend =
          GatewayBackend.createForClient(client, client.loadKey(keyOptions.keyFile));
      client.startTracking();
      Gateway gateway;
      try {
        gateway = new Gateway(address, backend, codec, settings, access);
      } catch (IOException e) {
        throw new IOException("cannot listen on " + listenAddress + ": " + e.getMessage(), e);
      }
      Runtime.getRuntime().addShutdownHook(new Thread(gateway::close));
      command
          .commandLine()
          .getOut()
          .printf(
              "Listening on %s://%s:%d%n",
              access.getScheme(), address.getHostString(), gateway.getAddress().getPort());
      codec.followUpgrades();
    }
    return CordonCommand.EXIT_SUCCESS;
  }

  private Access readAccess() throws IOException {
    if ((keyStoreFile == null) != (passwordFile == null)) {
      throw new IllegalArgumentException("--tls-keystore and --tls-password-file go together");
    }
    Access access =
        tokenFile == null ? Access.LOOPBACK_ONLY : Access.LOOPBACK_ONLY.withToken(tokenFile);
    return keyStoreFile == null || passwordFile == null
        ? access
        : access.withTls(keyStoreFile, passwordFile);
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
