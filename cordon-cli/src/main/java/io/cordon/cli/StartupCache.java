package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Validated genesis files in binary form, next to the user's class archives, which are trusted as
 * much. An entry is the file's exact content, a checksum of the encoded message, and that message.
 */
record GenesisCache(Path directory) {
  private static final int ENTRY_COUNT = 8;
  private static final int MAX_FILE_BYTES = 16 << 20;

  ClusterIdentity readIdentity(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      return ClusterFiles.readIdentity(file);
    }
    ByteString content = readBytes(file);
    Path entryFile =
        directory.resolve(
            "genesis-" + Math.floorMod(file.toAbsolutePath().hashCode(), ENTRY_COUNT));
    if (readEntry(entryFile, content) instanceof ClusterIdentity cached) {
      return cached;
    }
    ClusterIdentity cluster = ClusterFiles.readIdentity(file);
    if (content.equals(readBytes(file))) {
      ByteString message = cluster.getGenesis().toByteString();
      ByteString entry = content.concat(computeChecksum(message)).concat(message);
      Path partialFile = Files.createTempFile(directory, "genesis", ".partial");
      try {
        Files.move(
            Files.write(partialFile, entry.toByteArray()),
            entryFile,
            StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partialFile);
      }
    }
    return cluster;
  }

  /** Returns null if the entry is missing, damaged or for other content. */
  private static @Nullable ClusterIdentity readEntry(Path entryFile, ByteString content) {
    try {
      ByteString entry = readBytes(entryFile);
      int messageOffset = content.size() + Long.BYTES;
      if (entry.size() <= messageOffset || !entry.startsWith(content)) {
        return null;
      }
      ByteString message = entry.substring(messageOffset);
      return computeChecksum(message).equals(entry.substring(content.size(), messageOffset))
          ? new ClusterIdentity(Genesis.parseFrom(message), Ed25519.INSTANCE)
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  private static ByteString computeChecksum(ByteString message) {
    CRC32 checksum = new CRC32();
    checksum.update(message.toByteArray());
    return Digests.encodeLong(checksum.getValue());
  }

  private static ByteString readBytes(Path file) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(file));
  }
}
