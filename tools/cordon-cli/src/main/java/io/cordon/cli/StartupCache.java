package io.cordon.cli;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.StoredEpochs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Values that take a short command long to derive, next to the user's class archives, which are
 * trusted as much. An entry is the exact input, the value, and a checksum of the value. See
 * journal/command-start-up.md.
 */
record StartupCache(Path directory) {
  private static final int FILE_ENTRY_COUNT = 8;
  private static final int KEY_ENTRY_COUNT = 1_024;
  private static final int MAX_FILE_BYTES = 16 << 20;

  private interface Reader<T> {
    T readValue() throws IOException;
  }

  /** Only the launcher of the release archive names a directory. */
  static @Nullable StartupCache findCache() {
    return System.getProperty("cordon.cache.directory") instanceof String name
        ? new StartupCache(Path.of(name))
        : null;
  }

  /** As {@link ClusterFiles#readIdentity}. */
  ClusterIdentity readIdentity(Path genesisFile) throws IOException {
    ByteString value =
        getFileValue(
            genesisFile,
            () -> {
              ClusterIdentity validated = ClusterFiles.readIdentity(genesisFile);
              return validated.getClusterId().concat(validated.getGenesis().toByteString());
            });
    return new ClusterIdentity(
        Genesis.parseFrom(value.substring(Digests.DIGEST_BYTES)),
        Ed25519.INSTANCE,
        ByteString.copyFrom(value.substring(0, Digests.DIGEST_BYTES).toByteArray()));
  }

  /** As {@link ClusterFiles#readIdentityWithEpochs}. The epochs are verified each time. */
  ClusterIdentity readIdentityWithEpochs(Path genesisFile) throws IOException {
    ClusterIdentity cluster = readIdentity(genesisFile);
    Path epochFile = genesisFile.resolveSibling(EpochFile.FILE_NAME);
    if (!Files.isRegularFile(epochFile)) {
      return EpochFile.loadEpochs(cluster, genesisFile);
    }
    return EpochFile.verifyEpochs(
        cluster,
        epochFile,
        StoredEpochs.parseFrom(
            getFileValue(epochFile, () -> EpochFile.parseFile(epochFile).toByteString())));
  }

  /**
   * As {@link CordonClient#loadKey}, which downloads the history for an enrolled client. Only an
   * operator change can give a key another id.
   */
  ClientKey loadKey(CordonClient client, Path keyFile) throws IOException {
    if (!(client.findDetailedState().orElse(null) instanceof VerifiedState state)
        || !Files.isRegularFile(keyFile)) {
      return client.loadKey(keyFile);
    }
    ByteString clusterVersion =
        client
            .getCluster()
            .getClusterId()
            .concat(Digests.encodeLong(ChangeLedgers.countConfigChanges(state.getGlobalState())));
    ByteString privateKey = KeyFile.readKey(keyFile).privateKey();
    ByteString clientId =
        getValue(
            getEntryFile("client", keyFile, KEY_ENTRY_COUNT),
            () ->
                Digests.createSha256()
                    .digest(
                        clusterVersion.concat(KeyFile.readKey(keyFile).privateKey()).toByteArray()),
            () -> Digests.encodeLong(client.loadKey(keyFile).clientId()));
    return client.createKey((int) clientId.asReadOnlyByteBuffer().getLong(), privateKey);
  }

  private ByteString getFileValue(Path file, Reader<ByteString> parser) throws IOException {
    return Files.size(file) > MAX_FILE_BYTES
        ? parser.readValue()
        : getValue(
            getEntryFile(
                file.endsWith(EpochFile.FILE_NAME) ? "epochs" : "genesis", file, FILE_ENTRY_COUNT),
            () -> Files.readAllBytes(file),
            parser);
  }

  private Path getEntryFile(String kind, Path file, int entryCount) {
    return directory.resolve(
        kind + "-" + Math.floorMod(file.toAbsolutePath().hashCode(), entryCount));
  }

  /** Stores no value whose input has changed while it was derived. */
  private ByteString getValue(
      Path entryFile, Reader<byte[]> inputReader, Reader<ByteString> valueReader)
      throws IOException {
    byte[] input = inputReader.readValue();
    if (readEntry(entryFile, input) instanceof ByteString cached) {
      return cached;
    }
    ByteString value = valueReader.readValue();
    if (Arrays.equals(input, inputReader.readValue())) {
      try {
        writeEntry(entryFile, input, value.toByteArray());
      } catch (IOException _) {
        // A full cache directory must not fail the command.
      }
    }
    return value;
  }

  /** Returns null if the entry is missing, damaged or for another input. */
  private static @Nullable ByteString readEntry(Path entryFile, byte[] input) {
    try {
      byte[] entry = Files.readAllBytes(entryFile);
      int valueBytes = entry.length - input.length - Long.BYTES;
      return valueBytes > 0
              && Arrays.equals(entry, 0, input.length, input, 0, input.length)
              && ByteBuffer.wrap(entry).getLong(entry.length - Long.BYTES)
                  == computeChecksum(entry, input.length, valueBytes)
          ? UnsafeByteOperations.unsafeWrap(entry, input.length, valueBytes)
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void writeEntry(Path entryFile, byte[] input, byte[] value) throws IOException {
    ByteBuffer entry =
        ByteBuffer.allocate(input.length + value.length + Long.BYTES)
            .put(input)
            .put(value)
            .putLong(computeChecksum(value, 0, value.length));
    Path partialFile = Files.createTempFile(directory, "entry", ".partial");
    try {
      Files.move(
          Files.write(partialFile, entry.array()), entryFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private static long computeChecksum(byte[] bytes, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }
}
