package io.cordon.protocol.files;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.file.Path;

/** Reads and writes {@code genesis.json}. The cluster id does not depend on its formatting. */
public final class GenesisFile {
  public static final String FILE_NAME = "genesis.json";

  private static final long MAX_FILE_BYTES = 256L << 20;

  private GenesisFile() {}

  /** Checks the syntax and the format version, but not the consistency of the content. */
  public static Genesis readGenesis(Path file) throws InvalidFileException {
    Genesis genesis = JsonFiles.readMessage(file, MAX_FILE_BYTES, Genesis.newBuilder()).build();
    if (genesis.getFormatVersion() < Limits.MIN_GENESIS_FORMAT_VERSION
        || genesis.getFormatVersion() > Limits.GENESIS_FORMAT_VERSION) {
      throw new InvalidFileException(
          file,
          "format_version is %d, expected %d to %d"
              .formatted(
                  genesis.getFormatVersion(),
                  Limits.MIN_GENESIS_FORMAT_VERSION,
                  Limits.GENESIS_FORMAT_VERSION));
    }
    return genesis;
  }

  public static void writeGenesis(Path file, Genesis genesis) throws IOException {
    JsonFiles.writeMessage(file, genesis, "rw-r--r--");
  }
}
