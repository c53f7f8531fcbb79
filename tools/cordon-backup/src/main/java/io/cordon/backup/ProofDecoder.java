package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.EpochDelta;
import io.cordon.protocol.proto.StateProof;
import java.nio.file.Path;
import java.util.List;

/** Verifies the proof files of one backup, and the deltas that they have in common only once. */
public final class ProofDecoder {
  private final EpochChain knownChain;
  private EpochChain previousChain;

  ProofDecoder(ClusterIdentity cluster) {
    knownChain = cluster.getKnownChain();
    previousChain = new EpochChain(cluster);
  }

  CertifiedSnapshot decodeFile(Path file, ByteString proof, boolean allowsOldCertificates)
      throws InvalidFileException {
    try {
      CertifiedSnapshot snapshot = decodeProof(proof);
      if (!allowsOldCertificates && knownChain.isForgeable(snapshot.getStatement())) {
        long epoch = snapshot.getStatement().getEpoch();
        throw new InvalidFileException(
            file,
            "has a certificate of epoch %d, which hostile domains can forge because f has since risen to %d; if the backup has been in trusted storage since then, --allow-old-certificates accepts it"
                .formatted(epoch, knownChain.getMaxFaultySince(epoch)));
      }
      return snapshot;
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(file, "is damaged or of another cluster: " + e.getMessage());
    }
  }

  synchronized CertifiedSnapshot decodeProof(ByteString bytes) throws InvalidMessageException {
    StateProof proof = Messages.parseMessage(StateProof.parser(), bytes);
    List<EpochDelta> verified = previousChain.getDeltasAfter(0);
    int commonCount = 0;
    while (commonCount < Math.min(verified.size(), proof.getEpochDeltasCount())
        && verified.get(commonCount).equals(proof.getEpochDeltas(commonCount))) {
      commonCount++;
    }
    previousChain =
        previousChain
            .getPrefix(commonCount)
            .applyDeltas(proof.getEpochDeltasList())
            .extendChain(proof.getEpochsList());
    knownChain.verifyCommonPrefix(previousChain);
    CertifiedSnapshot snapshot = CertifiedSnapshot.verifyState(previousChain, proof);
    if (!snapshot.proof().toByteString().equals(bytes)) {
      throw new InvalidMessageException("the encoding is not canonical");
    }
    return snapshot;
  }
}
