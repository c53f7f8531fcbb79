package io.cordon.fuzz;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes {@code test-vectors/generated}. */
final class VectorFiles {
  static final String OWN_EPOCHS_DIRECTORY_NAME = "own-epochs";

  private VectorFiles() {}

  static void writeFiles(Path directory) throws IOException, InvalidMessageException {
    RecordVectors records = new RecordVectors();
    GrowthVectors growth = new GrowthVectors(records.samples);
    Map<Boolean, List<RecordVectors.Vector>> partition =
        records.vectors.stream()
            .collect(Collectors.partitioningBy(RecordVectors.Vector::containsEpochs));
    writeDirectory(directory, records.epochFile.identity, partition.getOrDefault(false, List.of()));
    writeDirectory(
        directory.resolve(OWN_EPOCHS_DIRECTORY_NAME),
        records.samples.keys.getIdentity(),
        partition.getOrDefault(true, List.of()));
    Path grownDirectory = Files.createDirectories(directory.resolve(GrowthVectors.DIRECTORY_NAME));
    writeDirectory(grownDirectory, growth.identity, growth.vectors);
    EpochFile.mergeEpochs(growth.earlierChain, grownDirectory.resolve(GenesisFile.FILE_NAME));
    RetiredKeyVectors retired = new RetiredKeyVectors(records.samples);
    writeDirectory(
        directory.resolve(RetiredKeyVectors.DIRECTORY_NAME), retired.identity, retired.vectors);
    ReadmissionVectors readmitted = new ReadmissionVectors(records.samples);
    writeDirectory(
        directory.resolve(ReadmissionVectors.DIRECTORY_NAME),
        readmitted.identity,
        readmitted.vectors);
    for (boolean isUpgraded : List.of(false, true)) {
      EpochEndVectors epochEnds = new EpochEndVectors(isUpgraded);
      writeDirectory(
          directory.resolve(epochEnds.getDirectoryName()),
          epochEnds.samples.keys.getIdentity(),
          epochEnds.vectors);
    }
    ShardVectors shards = new ShardVectors();
    writeDirectory(
        directory.resolve(ShardVectors.DIRECTORY_NAME), shards.keys.getIdentity(), shards.vectors);
  }

  private static void writeDirectory(
      Path directory, ClusterIdentity identity, List<RecordVectors.Vector> vectors)
      throws IOException {
    Path genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    if (!identity.getKnownChain().getChanges().isEmpty()) {
      EpochFile.writeEpochs(identity.getKnownChain(), genesisFile);
    }
    GenesisFile.writeGenesis(genesisFile, identity.getGenesis());
    Files.write(
        directory.resolve(RecordVectors.FILE_NAME),
        vectors.stream().map(RecordVectors.Vector::formatLine).toList());
  }
}
