package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.ChangeSignatures;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sign",
    description = "Show a change and add one operator's signature to its file, offline.")
final class ChangeSignCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE|URI",
      description = "An operator key: a file or a pkcs11: URI.")
  String keyLocation;

  @CommandLine.Parameters(
      paramLabel = "FILE",
      description = "The change from 'prepare'; it is rewritten.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClusterIdentity cluster = genesis.readIdentity();
    List<SignedOperatorChange> parts = ChangeFiles.readParts(changeFile);
    ByteString publicKey;
    List<SignedOperatorChange> signedParts;
    try (SigningKey key = SigningKey.openKey(keyLocation)) {
      publicKey = key.getPublicKey();
      Signer signer = key.createSigner(cluster);
      signedParts =
          parts.stream()
              .map(part -> ChangeSignatures.addSignature(part, publicKey, signer))
              .toList();
    }
    ChangeFiles.writeParts(changeFile, signedParts);
    int signatureCount = signedParts.getFirst().getSignaturesCount();
    if (!cluster.getGenesis().getOperators().getPublicKeysList().contains(publicKey)) {
      output.printProgress(
          "warning: "
              + keyLocation
              + " is not an operator key in the genesis file; its signature counts only if a change has made it one");
    }
    List<String> lines =
        ChangeFiles.describeParts(parts.stream().map(SignedOperatorChange::getChange).toList());
    lines.add("Signed; signatures in the file: " + signatureCount + ".");
    output.printReport(Json.createObject().put("signature_count", signatureCount), lines);
    return CordonCommand.EXIT_SUCCESS;
  }
}
