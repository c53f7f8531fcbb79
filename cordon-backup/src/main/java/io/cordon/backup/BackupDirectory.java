package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.runtime.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: for each object a {@link StateFile}, and a {@link StateProof} of its root.
 *
 * @param allowsUncertified whether to read a state whose root only an {@link UncertifiedState}
 *     gives
 * @param allowsOldCertificates whether to read a proof from before an increase of f in the known
 *     epochs of {@code cluster}
 * @param lostObjects the objects without files whose loss the operator has accepted
 */
public record BackupDirectory(
    ClusterIdentity cluster,
    Path directory,
    boolean allowsUncertified,
    boolean allowsOldCertificates,
    List<Integer> lostObjects,
    ProofDecoder decoder) {
  /** The cluster state and the epochs each arrived in one message. */
  private static final long MAX_PROOF_BYTES = 2L * Channel.CLIENT.getMaxMessageBytes();

  public BackupDirectory(ClusterIdentity cluster, Path directory) {
    this(cluster, directory, /* allowsUncertified= */ false, /* allowsOldCertificates= */ false);
  }

  public BackupDirectory(
      ClusterIdentity cluster,
      Path directory,
      boolean allowsUncertified,
      boolean allowsOldCertificates) {
    this(
        cluster,
        directory,
        allowsUncertified,
        allowsOldCertificates,
        List.of(),
        new ProofDecoder(cluster));
  }

  /** Returns this backup without {@code objects}, none of which may have a proof file. */
  public BackupDirectory omitObjects(List<Integer> objects) {
    for (int object : objects) {
      if (!cluster.isKnownObject(object)) {
        throw new IllegalArgumentException(
            "--lost-object is %d, expected 0 to %d"
                .formatted(object, cluster.getObjectCount() - 1));
      }
      if (Files.exists(getProofFile(object))) {
        throw new IllegalArgumentException(
            "%s exists, so object %d is not lost; if its files are damaged, move them out of the backup"
                .formatted(getProofFile(object), object));
      }
    }
    if (objects.stream().distinct().count() == cluster.getObjectCount()) {
      throw new IllegalArgumentException("--lost-object names every object");
    }
    return new BackupDirectory(
        cluster,
        directory,
        allowsUncertified,
        allowsOldCertificates,
        List.copyOf(objects),
        decoder);
  }

  /** Lists the objects that are not in {@code lostObjects}. */
  public List<Integer> listObjects() {
    return IntStream.range(0, cluster.getObjectCount())
        .boxed()
        .filter(object -> !lostObjects.contains(object))
        .toList();
  }

  /** Writes the proof last, so an interrupted backup has no proof without its state. */
  public void writeObject(ObjectBackup backup) throws IOException {
    StateFile.writeState(StateFile.getPath(directory, backup.object()), backup.state());
    if (backup.uncertified() instanceof UncertifiedState uncertified) {
      DurableFiles.writePrivateFile(
          getUncertifiedFile(backup.object()), uncertified.encodeJson(backup.object()));
    }
    Files.write(
        getProofFile(backup.object()),
        backup.snapshot().proof().toByteArray(),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
    DurableFiles.syncPath(directory);
  }

  /**
   * Reads and verifies one object.
   *
   * @throws InvalidFileException if a file is missing, damaged or of another cluster
   */
  public ObjectBackup readObject(int object) throws IOException {
    CertifiedSnapshot snapshot = readSnapshot(object);
    UncertifiedState uncertified = readUncertifiedState(object);
    ByteString root =
        uncertified != null
            ? uncertified.root()
            : snapshot.reader().getSettledCheckpoint(object).getStateRoot();
    return new ObjectBackup(
        object,
        snapshot,
        StateFile.readState(requireFile(StateFile.getPath(directory, object), object), root),
        uncertified);
  }

  private @Nullable UncertifiedState readUncertifiedState(int object) throws IOException {
    Path file = getUncertifiedFile(object);
    if (!Files.exists(file)) {
      return null;
    }
    UncertifiedState state;
    try {
      state = UncertifiedState.decodeJson(readBoundedFile(file, object), object);
    } catch (IllegalArgumentException e) {
      throw new InvalidFileException(file, "is damaged: " + e.getMessage());
    }
    if (!allowsUncertified) {
      throw new InvalidFileException(
          file,
          "says that no certificate covers the state of object %d, which is the claim of %s at height %d; --allow-uncertified accepts it"
              .formatted(object, String.join(", ", state.hosts()), state.height()));
    }
    return state;
  }

  /** Returns the latest of the cluster states with which the objects were saved. */
  public CertifiedSnapshot readNewestSnapshot() throws IOException {
    List<Integer> objects = listObjects();
    CertifiedSnapshot newest = readSnapshot(objects.getFirst());
    for (int object : objects.subList(1, objects.size())) {
      CertifiedSnapshot snapshot = readSnapshot(object);
      if (snapshot.getStatement().getCommitIndex() > newest.getStatement().getCommitIndex()) {
        newest = snapshot;
      }
    }
    return newest;
  }

  private CertifiedSnapshot readSnapshot(int object) throws IOException {
    Path proofFile = getProofFile(object);
    try {
      CertifiedSnapshot snapshot =
          decoder.decodeProof(ByteString.copyFrom(readBoundedFile(proofFile, object)));
      if (!allowsOldCertificates && cluster.getKnownChain().isForgeable(snapshot.getStatement())) {
        long epoch = snapshot.getStatement().getEpoch();
        throw new InvalidFileException(
            proofFile,
            "has a certificate of epoch %d, which hostile domains can forge because f has since risen to %d; if the backup has been in trusted storage since then, --allow-old-certificates accepts it"
                .formatted(epoch, cluster.getKnownChain().getMaxFaultySince(epoch)));
      }
      return snapshot;
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(
          proofFile, "is damaged or of another cluster: " + e.getMessage());
    }
  }

  private static Path requireFile(Path file, int object) throws InvalidFileException {
    if (!Files.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist, so the backup lacks object " + object);
    }
    return file;
  }

  private static byte[] readBoundedFile(Path file, int object) throws IOException {
    if (Files.size(requireFile(file, object)) > MAX_PROOF_BYTES) {
      throw new InvalidFileException(file, "is larger than " + MAX_PROOF_BYTES + " bytes");
    }
    return Files.readAllBytes(file);
  }

  private Path getUncertifiedFile(int object) {
    return directory.resolve("object-" + object + ".uncertified");
  }

  private Path getProofFile(int object) {
    return directory.resolve("object-" + object + ".proof");
  }
}
