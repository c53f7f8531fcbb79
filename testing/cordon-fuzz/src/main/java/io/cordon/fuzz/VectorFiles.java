package io.cordon.fuzz;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes {@code test-vectors/generated}. */
final class VectorFiles {
  private VectorFiles() {}

  static void writeFiles(Path directory) throws IOException, InvalidMessageException {
    RecordVectors records = new RecordVectors();
    GrowthVectors growth = new GrowthVectors(records.samples);
    writeDirectory(directory, records.epochFile.identity, records.vectors);
    Path grownDirectory = Files.createDirectories(directory.resolve(GrowthVectors.DIRECTORY_NAME));
    writeDirectory(grownDirectory, growth.identity, growth.vectors);
    EpochFile.mergeEpochs(growth.earlierChain, grownDirectory.resolve(GenesisFile.FILE_NAME));
  }

  private static void writeDirectory(
      Path directory, ClusterIdentity identity, List<RecordVectors.Vector> vectors)
      throws IOException {
    Path genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    EpochFile.writeEpochs(identity.getKnownChain(), genesisFile);
    GenesisFile.writeGenesis(genesisFile, identity.getGenesis());
    Files.write(
        directory.resolve(RecordVectors.FILE_NAME),
        vectors.stream().map(RecordVectors.Vector::formatLine).toList());
  }
}
