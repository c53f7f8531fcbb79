package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.OperatorSignature;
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
      signedParts = parts.stream().map(part -> addSignature(part, publicKey, signer)).toList();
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

  private static SignedOperatorChange addSignature(
      SignedOperatorChange change, ByteString publicKey, Signer signer) {
    ByteString signature =
        signer.signDigest(
            Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change.getChange()));
    return change.toBuilder()
        .clearSignatures()
        .addAllSignatures(
            change.getSignaturesList().stream()
                .filter(other -> !other.getPublicKey().equals(publicKey))
                .toList())
        .addSignatures(
            OperatorSignature.newBuilder().setPublicKey(publicKey).setSignature(signature))
        .build();
  }
}
