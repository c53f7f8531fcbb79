package io.cordon.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The proofs of one backup. An object's file names a shared {@code cluster-DIGEST.proof}, or, up to
 * 0.3.0, is the proof itself. The digest keeps the names of different backups distinct. A {@link
 * DirectoryProof} is named after its root. It is thread-safe.
 */
public final class ProofFiles {
  private static final int NAME_DIGEST_BYTES = 16;
  private static final Pattern SHARED_NAME = Pattern.compile("cluster-[0-9a-f]{32}\\.proof");

  private record SharedProof(String name, CertifiedSnapshot snapshot) {}

  private final ProofDecoder decoder;
  private final Path directory;
  private final boolean allowsOldCertificates;
  private @Nullable SharedProof lastRead;
  private @Nullable SharedProof lastWritten;
  private @Nullable DirectoryProof lastDirectory;

  ProofFiles(ClusterIdentity cluster, Path directory, boolean allowsOldCertificates) {
    decoder = new ProofDecoder(cluster);
    this.directory = directory;
    this.allowsOldCertificates = allowsOldCertificates;
  }

  Path getObjectFile(int object) {
    return directory.resolve("object-" + object + ".proof");
  }

  synchronized void writeProof(int object, CertifiedSnapshot snapshot) throws IOException {
    if (lastWritten == null || !lastWritten.snapshot().equals(snapshot)) {
      byte[] proof = snapshot.proof().toByteArray();
      String name =
          "cluster-%s.proof"
              .formatted(
                  HexFormat.of()
                      .formatHex(Digests.createSha256().digest(proof), 0, NAME_DIGEST_BYTES));
      DurableFiles.replacePrivateFile(directory.resolve(name), output -> output.write(proof));
      lastWritten = new SharedProof(name, snapshot);
    }
    DurableFiles.writePrivateFile(getObjectFile(object), lastWritten.name().getBytes(US_ASCII));
  }

  synchronized CertifiedSnapshot readProof(int object) throws IOException {
    Path file = getObjectFile(object);
    byte[] content = BackupDirectory.readBoundedFile(file, object);
    String name = new String(content, US_ASCII);
    if (!SHARED_NAME.matcher(name).matches()) {
      return decodeFile(file, content);
    }
    if (lastRead == null || !lastRead.name().equals(name)) {
      Path sharedFile = directory.resolve(name);
      if (!Files.isRegularFile(sharedFile)) {
        throw new InvalidFileException(file, "names " + name + ", which the backup lacks");
      }
      lastRead =
          new SharedProof(
              name, decodeFile(sharedFile, BackupDirectory.readBoundedFile(sharedFile, object)));
    }
    return lastRead.snapshot();
  }

  synchronized void writeDirectory(DirectoryProof proof) throws IOException {
    if (!proof.equals(lastDirectory)) {
      DurableFiles.replacePrivateFile(
          getDirectoryFile(proof.shardRoot()), proof.encoding()::writeTo);
      lastDirectory = proof;
    }
  }

  synchronized DirectoryProof readDirectory(ByteString shardRoot, int object) throws IOException {
    if (lastDirectory == null || !lastDirectory.shardRoot().equals(shardRoot)) {
      Path file = getDirectoryFile(shardRoot);
      try {
        lastDirectory =
            DirectoryProof.verifyEncoding(
                shardRoot, ByteString.copyFrom(BackupDirectory.readBoundedFile(file, object)));
      } catch (InvalidMessageException e) {
        throw new InvalidFileException(file, "is damaged: " + e.getMessage());
      }
    }
    return lastDirectory;
  }

  /** It matches {@code cluster-*.proof}, with which operators copy the shared files. */
  private Path getDirectoryFile(ByteString shardRoot) {
    return directory.resolve("cluster-" + Digests.formatHex(shardRoot) + ".directory.proof");
  }

  private CertifiedSnapshot decodeFile(Path file, byte[] content) throws InvalidFileException {
    return decoder.decodeFile(file, ByteString.copyFrom(content), allowsOldCertificates);
  }
}
