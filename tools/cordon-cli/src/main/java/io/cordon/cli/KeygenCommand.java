package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.operations.keys.Pkcs11Key;
import io.cordon.operations.keys.Pkcs11Uri;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.KeyFile;
import io.cordon.setup.UnusedKeyMarker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "keygen",
    description =
        "Generate a private key for a host, client or operator, and print its public key.")
final class KeygenCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE|URI",
      description = "The new key file, or for an operator a pkcs11: URI.")
  String keyLocation;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ByteString publicKeyBytes =
        Pkcs11Uri.hasScheme(keyLocation) ? generateTokenKey() : generateKeyFile();
    String publicKey = Base64.getEncoder().encodeToString(publicKeyBytes.toByteArray());
    output.printReport(Json.createObject().put("public_key", publicKey), List.of(publicKey));
    return CordonCommand.EXIT_SUCCESS;
  }

  private ByteString generateTokenKey() throws IOException {
    try (SigningKey key = Pkcs11Key.generateKey(Pkcs11Uri.parseUri(keyLocation))) {
      return key.getPublicKey();
    }
  }

  private ByteString generateKeyFile() throws IOException {
    Path keyFile = Path.of(keyLocation);
    ByteString privateKey = Ed25519.generatePrivateKey();
    new KeyFile(privateKey).writeKey(keyFile);
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    new UnusedKeyMarker(keyFile).createMarker();
    return publicKey;
  }
}
