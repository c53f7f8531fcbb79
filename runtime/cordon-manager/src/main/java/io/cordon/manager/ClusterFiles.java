package io.cordon.manager;

import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Genesis;
import java.nio.file.Path;

/** Reads the files that identify a cluster, and validates their content. */
public final class ClusterFiles {
  private ClusterFiles() {}

  /** Reads the genesis file alone, as offline verification must. */
  public static ClusterIdentity readIdentity(Path genesisFile) throws InvalidFileException {
    Genesis genesis = GenesisFile.readGenesis(genesisFile);
    try {
      GenesisValidator.validateGenesis(genesis);
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(genesisFile, String.valueOf(e.getMessage()));
    }
    return new ClusterIdentity(genesis, Ed25519.INSTANCE);
  }

  /** Also reads the {@link EpochFile}, whose last membership has the hosts to connect to. */
  public static ClusterIdentity readIdentityWithEpochs(Path genesisFile)
      throws InvalidFileException {
    return EpochFile.loadEpochs(readIdentity(genesisFile), genesisFile);
  }
}
