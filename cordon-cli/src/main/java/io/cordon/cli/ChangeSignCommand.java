package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.files.KeyFile;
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

  @Option(names = "--key", required = true, paramLabel = "FILE", description = "An operator key.")
  Path keyFile;

  @CommandLine.Parameters(
      paramLabel = "FILE",
      description = "The change from 'prepare'; it is rewritten.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClusterIdentity cluster = genesis.readIdentity();
    SignedOperatorChange change = ChangeFiles.readChange(changeFile);
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    ByteString publicKey = Ed25519.INSTANCE.derivePublicKey(privateKey);
    ByteString signature =
        cluster
            .createSigner(privateKey)
            .signDigest(
                Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change.getChange()));
    SignedOperatorChange signed =
        change.toBuilder()
            .clearSignatures()
            .addAllSignatures(
                change.getSignaturesList().stream()
                    .filter(other -> !other.getPublicKey().equals(publicKey))
                    .toList())
            .addSignatures(
                OperatorSignature.newBuilder().setPublicKey(publicKey).setSignature(signature))
            .build();
    JsonFiles.writeMessage(changeFile, signed, "rw-r--r--");
    if (!cluster.getGenesis().getOperators().getPublicKeysList().contains(publicKey)) {
      output.printProgress(
          "warning: "
              + keyFile
              + " is not an operator key in the genesis file; its signature counts only if a change has made it one");
    }
    List<String> lines = ChangeFiles.describeChange(change.getChange());
    lines.add("Signed; signatures in the file: " + signed.getSignaturesCount() + ".");
    output.printReport(
        Json.createObject().put("signature_count", signed.getSignaturesCount()), lines);
    return CordonCommand.EXIT_SUCCESS;
  }
}
