package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.execution.ChangeHeads;
import io.cordon.execution.MissingStateException;
import io.cordon.execution.ObjectState;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.runtime.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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
    Decryption decryption,
    ProofFiles proofs) {
  /** The cluster state and the epochs each arrived in one message. */
  private static final long MAX_PROOF_BYTES = 2L * Channel.CLIENT.getMaxMessageBytes();

  public BackupDirectory(ClusterIdentity cluster, Path directory) {
    this(
        cluster,
        directory,
        /* allowsUncertified= */ false,
        /* allowsOldCertificates= */ false,
        Decryption.NONE);
  }

  public BackupDirectory(
      ClusterIdentity cluster,
      Path directory,
      boolean allowsUncertified,
      boolean allowsOldCertificates,
      Decryption decryption) {
    this(
        cluster,
        directory,
        allowsUncertified,
        allowsOldCertificates,
        List.of(),
        decryption,
        new ProofFiles(cluster, directory, allowsOldCertificates));
  }

  /** Returns this backup without {@code objects}, none of which may have a proof file. */
  public BackupDirectory omitObjects(List<Integer> objects) throws InvalidFileException {
    for (int object : objects) {
      if (!cluster.isKnownObject(object)) {
        throw new IllegalArgumentException(
            "--lost-object is %d, expected 0 to %d"
                .formatted(object, cluster.getObjectCount() - 1));
      }
      if (FileChecks.isPresent(proofs.getObjectFile(object))) {
        throw new IllegalArgumentException(
            "%s exists, so object %d is not lost; if its files are damaged, move them out of the backup"
                .formatted(proofs.getObjectFile(object), object));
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
        decryption,
        proofs);
  }

  /** Lists the objects that are not in {@code lostObjects}. */
  public List<Integer> listObjects() {
    return IntStream.range(0, cluster.getObjectCount())
        .boxed()
        .filter(object -> !lostObjects.contains(object))
        .toList();
  }

  /** Follows the object's state file, so an interrupted backup has no proof without its state. */
  public void writeProof(ObjectBackup backup) throws IOException {
    if (backup.uncertified() instanceof UncertifiedState uncertified) {
      DurableFiles.writePrivateFile(
          getUncertifiedFile(backup.object()), uncertified.encodeJson(backup.object()));
    }
    if (backup.directory() instanceof DirectoryProof objectDirectory) {
      proofs.writeDirectory(objectDirectory);
    }
    proofs.writeProof(backup.object(), backup.snapshot());
  }

  /**
   * Verifies one object, without keeping its state.
   *
   * @throws InvalidFileException if a file is missing, damaged or of another cluster
   */
  public ObjectBackup readObject(int object) throws IOException {
    return readObject(object, _ -> {});
  }

  /** Verifies every object, and returns the backup's position in the change feed. */
  public FeedCursor readFeedCursor(Consumer<String> progress) throws IOException {
    return new FeedCursor(
        cluster.getClusterId(), List.copyOf(readCursors(listObjects(), progress).values()));
  }

  Map<Integer, ObjectCursor> readCursors(List<Integer> objects, Consumer<String> progress)
      throws IOException {
    ProgressTimer timer = new ProgressTimer(progress);
    Map<Integer, ObjectCursor> cursors = new TreeMap<>();
    for (int object : objects) {
      cursors.put(object, readCursor(object));
      timer.reportIfDue(
          () ->
              "Verified %d of %d objects of the backup.".formatted(cursors.size(), objects.size()));
    }
    return cursors;
  }

  private ObjectCursor readCursor(int object) throws IOException {
    List<ChangeHead> heads = new ArrayList<>();
    readObject(
        object,
        chunk -> {
          try {
            heads.add(
                ChangeHeads.readHead(chunk.getPartialState(), cluster.getClusterId(), object));
          } catch (MissingStateException _) {
            // Another chunk has the page.
          }
        });
    return ObjectCursor.fromHead(heads.getFirst());
  }

  ObjectBackup readObject(int object, StateFile.ChunkConsumer consumer) throws IOException {
    CertifiedSnapshot snapshot = readSnapshot(object);
    UncertifiedState uncertified = readUncertifiedState(object);
    ByteString shardRoot =
        uncertified != null
            ? uncertified.root()
            : snapshot.getSettledCheckpoint(object).getStateRoot();
    DirectoryProof objectDirectory =
        DirectoryProof.isRequired(snapshot.getView(object), shardRoot)
            ? proofs.readDirectory(shardRoot, object)
            : null;
    ByteString root = objectDirectory != null ? objectDirectory.getObjectRoot(object) : shardRoot;
    Path file = requireFile(decryption.resolvePath(StateFile.getPath(directory, object)), object);
    AtomicLong byteCount = new AtomicLong();
    StateFile.readChunks(
        decryption.openFile(file),
        file,
        root,
        chunk -> {
          byteCount.set(chunk.getPartialState().getByteCount());
          consumer.addChunk(chunk);
        });
    return new ObjectBackup(
        object,
        snapshot,
        root.isEmpty() ? ObjectState.EMPTY.getRoot() : root,
        byteCount.get(),
        uncertified,
        objectDirectory);
  }

  /** Returns the height of the saved state, without reading that state. */
  long readHeight(int object) throws IOException {
    return readUncertifiedState(object) instanceof UncertifiedState state
        ? state.height()
        : readSnapshot(object).getSettledCheckpoint(object).getHeight();
  }

  private @Nullable UncertifiedState readUncertifiedState(int object) throws IOException {
    Path file = getUncertifiedFile(object);
    if (!FileChecks.isPresent(file)) {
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

  /** Returns the cluster state with which {@code object} was saved. */
  public CertifiedSnapshot readSnapshot(int object) throws IOException {
    return proofs.readProof(object);
  }

  private static Path requireFile(Path file, int object) throws InvalidFileException {
    if (!Files.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist, so the backup lacks object " + object);
    }
    return file;
  }

  static byte[] readBoundedFile(Path file, int object) throws IOException {
    if (Files.size(requireFile(file, object)) > MAX_PROOF_BYTES) {
      throw new InvalidFileException(file, "is larger than " + MAX_PROOF_BYTES + " bytes");
    }
    return Files.readAllBytes(file);
  }

  private Path getUncertifiedFile(int object) {
    return directory.resolve("object-" + object + ".uncertified");
  }
}
