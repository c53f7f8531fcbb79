package io.cordon.backup;

import io.cordon.api.Service;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.cluster.SnapshotReader;
import io.cordon.execution.ChangeReplayer;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ServiceChange;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A backup with an archive's changes up to a time. It verifies them all and partitions them by
 * object into temporary files, before it executes any.
 */
public final class ArchiveReplay implements RestoreSource {
  private static final int CHANGES_PER_COMMIT = 1 << 14;

  private record Partition(FileChannel channel, OutputStream output) {}

  private final BackupDirectory backups;
  private final ArchiveFiles files;
  private final CertifiedSnapshot lastSnapshot;
  private final ArchiveEnd end;
  private final OptionalLong untilMs;
  private final ServiceCatalog catalog;
  private final Consumer<String> progress;
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private final Map<ServiceVersion, Service> services = new ConcurrentHashMap<>();
  private final Set<Integer> writerIds = new HashSet<>();
  private ChangeBlock latestBlock = ChangeBlock.getDefaultInstance();

  /** The service and the horizon of the earliest block after {@code untilMs}. */
  private ServiceChange nextBlockService =
      ServiceChange.newBuilder().setLogTimeMs(Long.MAX_VALUE).build();

  /** Without {@code untilMs}, each of {@code objects} gets all of its proven changes. */
  public ArchiveReplay(
      BackupDirectory backups,
      Path archiveDirectory,
      List<Integer> objects,
      OptionalLong untilMs,
      ServiceCatalog catalog,
      Consumer<String> progress)
      throws IOException {
    this.backups = backups;
    this.untilMs = untilMs;
    this.catalog = catalog;
    this.progress = progress;
    files = new ArchiveFiles(backups.cluster(), archiveDirectory);
    ArchiveEnd last = ArchiveEnd.verifyManifest(files, objects, backups.allowsOldCertificates());
    lastSnapshot = last.snapshot();
    end =
        untilMs.isPresent()
            ? last.findEarliestEnd(files, untilMs.getAsLong(), backups.allowsOldCertificates())
            : last;
    if (untilMs.isPresent()) {
      checkTime(untilMs.getAsLong());
    }
  }

  /** Returns the cluster state from which a restore takes the keys. It reads no segment. */
  public static CertifiedSnapshot readNewestSnapshot(BackupDirectory backups, Path archiveDirectory)
      throws IOException {
    ArchiveFiles files = new ArchiveFiles(backups.cluster(), archiveDirectory);
    return selectNewer(
        backups.readNewestSnapshot(),
        ArchiveEnd.verifyManifest(files, List.of(), backups.allowsOldCertificates()).snapshot());
  }

  private static CertifiedSnapshot selectNewer(
      CertifiedSnapshot saved, CertifiedSnapshot archived) {
    return archived.getStatement().getLogTimeMs() > saved.getStatement().getLogTimeMs()
        ? archived
        : saved;
  }

  @Override
  public BackupDirectory getBackups() {
    return backups;
  }

  @Override
  public void prepareObjects(Path scratchDirectory) throws IOException {
    Map<Integer, ObjectCursor> cursors =
        backups.readCursors(List.copyOf(end.heads().keySet()), progress);
    omitNewerObjects(cursors);
    ArchiveVerifier verifier = new ArchiveVerifier(files, end, backups.decryption(), cursors);
    verifier.verifySegments(
        verifier.findFirstSegment(), block -> partitionBlock(block, scratchDirectory), progress);
    if (untilMs.isEmpty()) {
      for (int object : cursors.keySet()) {
        partitionTail(object, verifier.getCursor(object), scratchDirectory);
      }
    }
    progress.accept(
        "Restoring every write up to %s, and %s after it."
            .formatted(
                Instant.ofEpochMilli(getEndTimeMs()),
                untilMs.isPresent() ? "none" : "those that the archive has"));
  }

  /** The clients are the newest, so that no revocation is undone and no id is assigned again. */
  @Override
  public Configuration readConfiguration() throws IOException {
    Configuration saved = new Configuration(backups.readNewestSnapshot());
    Configuration newest = new Configuration(selectNewer(saved.newestSnapshot(), lastSnapshot));
    long limitMs = untilMs.orElse(Long.MAX_VALUE);
    SnapshotReader newestState = newest.newestSnapshot().reader();
    Configuration base = newestState.getConfigChangeTimeMs() > limitMs ? saved : newest;
    ExecutionConfig.Builder config = base.config().toBuilder();
    long configTimeMs = base.logTimeMs();
    SnapshotReader serviceState =
        newestState.listsServiceAt(limitMs) ? newestState : end.snapshot().reader();
    if (serviceState.findLastServiceChange(configTimeMs, limitMs).orElse(null)
        instanceof ServiceChange change) {
      // An idle object has not stored the horizon that this retention gave.
      long retentionMs = loadRetentionMs(change.getService());
      config
          .setService(change.getService())
          .setMinHorizonMs(Math.max(change.getMinHorizonMs(), getEndTimeMs() - retentionMs));
      configTimeMs = change.getLogTimeMs();
    }
    if (latestBlock.getLogTimeMs() > configTimeMs) {
      // The retention can have been lower in between, and an idle object does not record that.
      config
          .setService(latestBlock.getService())
          .setMinHorizonMs(Math.max(config.getMinHorizonMs(), latestBlock.getHorizonMs()));
    }
    long knownTimeMs = Math.max(configTimeMs, latestBlock.getLogTimeMs());
    if (serviceState.findUntimedServiceChange(saved.newestSnapshot().reader()).orElse(null)
            instanceof ServiceChange untimed
        && knownTimeMs < limitMs
        && limitMs < untimed.getLogTimeMs()) {
      checkServiceUnchanged(config.build(), knownTimeMs, untimed);
    }
    return new Configuration(
        newest.newestSnapshot(),
        config.build(),
        Math.max(
            Math.max(saved.logTimeMs(), Math.min(configTimeMs, limitMs)),
            Math.max(getEndTimeMs(), latestBlock.getLogTimeMs())),
        Set.copyOf(writerIds));
  }

  @Override
  public <T> T readObject(int object, Path scratchDirectory, ObjectFunction<T> function)
      throws IOException {
    try (ScratchStore scratch = new ScratchStore(scratchDirectory)) {
      ObjectBackup backup = backups.readObject(object, scratch);
      if (backup.uncertified() != null && untilMs.isPresent()) {
        throw new IllegalArgumentException(
            "--until needs a certified backup, but object " + object + " is uncertified");
      }
      return function.applyToObject(replayObject(backup, scratch));
    }
  }

  @Override
  public void close() throws IOException {
    for (Partition partition : partitions.values()) {
      partition.channel().close();
    }
  }

  /**
   * Removes the objects whose backup is at a later height than the archive's end. Blocks of theirs
   * that continue from the backup are those that a restore has discarded.
   */
  private void omitNewerObjects(Map<Integer, ObjectCursor> cursors) throws IOException {
    List<Integer> newerObjects = new ArrayList<>();
    boolean addsChanges = false;
    for (Map.Entry<Integer, ObjectCursor> entry : cursors.entrySet()) {
      ArchiveEnd.Head head = end.getHead(entry.getKey());
      if (head.certified().cursor().digest().equals(entry.getValue().digest())) {
        continue;
      }
      if (backups.readHeight(entry.getKey()) > head.height()) {
        newerObjects.add(entry.getKey());
      } else {
        addsChanges = true;
      }
    }
    if (newerObjects.isEmpty()) {
      return;
    }
    if (!addsChanges) {
      throw new InvalidFileException(
          files.getManifestFile(),
          "the archive ends before the backup in objects %s, and adds no change to it; omit --archive"
              .formatted(newerObjects));
    }
    progress.accept(
        "warning: the archive ends before the backup in objects %s, which keep the backup's state"
            .formatted(newerObjects));
    newerObjects.forEach(cursors::remove);
  }

  /**
   * Throws unless the first record of the service after {@code untilMs} agrees with {@code config},
   * which was in force at {@code knownTimeMs}. A retention that was lower in between shows in the
   * horizon.
   */
  private void checkServiceUnchanged(
      ExecutionConfig config, long knownTimeMs, ServiceChange untimed) {
    ServiceChange next =
        nextBlockService.getLogTimeMs() < untimed.getLogTimeMs() ? nextBlockService : untimed;
    long maxHorizonMs =
        Math.max(
            config.getMinHorizonMs(), next.getLogTimeMs() - loadRetentionMs(config.getService()));
    if (!next.getService().equals(config.getService()) || next.getMinHorizonMs() > maxHorizonMs) {
      throw new IllegalArgumentException(
          """
          the archive does not show which service settings were in force at --until: they changed \
          between %1$s and %2$s, and protocol versions before 5 do not record when. --until %1$s \
          restores the same writes with the earlier settings, and so with the records that a lower \
          retention has deleted since; if the change preceded your time, repeat it with set_service \
          before you start the gateways\
          """
              .formatted(
                  Instant.ofEpochMilli(knownTimeMs), Instant.ofEpochMilli(next.getLogTimeMs())));
    }
  }

  private long loadRetentionMs(ServiceVersion version) {
    return CertifiedSnapshot.loadService(version, catalog).findRetentionMs().orElse(0);
  }

  private long getEndTimeMs() {
    return untilMs.orElse(end.getCompleteUntilMs());
  }

  private void checkTime(long timeMs) throws IOException {
    if (timeMs > end.getCompleteUntilMs()) {
      throw new InvalidFileException(
          files.getManifestFile(),
          "the archive is incomplete: it ends at %s, before --until %s"
              .formatted(
                  Instant.ofEpochMilli(end.getCompleteUntilMs()), Instant.ofEpochMilli(timeMs)));
    }
    long backupTimeMs = 0;
    for (int object : end.heads().keySet()) {
      backupTimeMs =
          Math.max(backupTimeMs, backups.readSnapshot(object).getStatement().getLogTimeMs());
    }
    if (timeMs < backupTimeMs) {
      throw new InvalidFileException(
          backups.directory(),
          "was saved at %s, after --until %s; use an older backup"
              .formatted(Instant.ofEpochMilli(backupTimeMs), Instant.ofEpochMilli(timeMs)));
    }
  }

  /** A later receipt or backup shows whether the tail's heights have been discarded. */
  private void partitionTail(int object, ObjectCursor cursor, Path scratchDirectory)
      throws IOException {
    long knownHeight = Math.max(end.getHead(object).height(), backups.readHeight(object));
    if (!(ArchiveTail.listFiles(files, object).lastEntry() instanceof Map.Entry<Long, Path> file)
        || file.getKey() <= knownHeight) {
      return;
    }
    Roster roster = new Roster(lastSnapshot.reader().getMembership());
    try {
      List<ChangeBlock> blocks =
          ArchiveTail.readFile(file.getValue(), backups.decryption())
              .verifyBlocks(backups.cluster(), roster, object, cursor);
      if (!blocks.isEmpty() && blocks.getLast().getHeight() != file.getKey()) {
        throw new InvalidMessageException("it ends at height %d", blocks.getLast().getHeight());
      }
      for (ChangeBlock block : blocks) {
        partitionBlock(block, scratchDirectory);
      }
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(
          file.getValue(),
          "is invalid: %s; move it out of the archive to restore without the last writes of object %d"
              .formatted(e.getMessage(), object));
    }
  }

  private void partitionBlock(ChangeBlock block, Path scratchDirectory) throws IOException {
    block.getChangesList().forEach(change -> writerIds.add(change.getRequest().getClient()));
    block.getRetainedResultsList().forEach(result -> writerIds.add(result.getClient()));
    if (block.getLogTimeMs() > untilMs.orElse(Long.MAX_VALUE)) {
      if (block.getLogTimeMs() < nextBlockService.getLogTimeMs()) {
        nextBlockService =
            ServiceChange.newBuilder()
                .setLogTimeMs(block.getLogTimeMs())
                .setService(block.getService())
                .setMinHorizonMs(block.getHorizonMs())
                .build();
      }
      return;
    }
    Partition partition = partitions.get(block.getObject());
    if (partition == null) {
      FileChannel channel = ScratchFiles.createChannel(scratchDirectory);
      partition =
          new Partition(channel, new BufferedOutputStream(Channels.newOutputStream(channel)));
      partitions.put(block.getObject(), partition);
    }
    block.writeDelimitedTo(partition.output());
    if (block.getLogTimeMs() >= latestBlock.getLogTimeMs()) {
      latestBlock = block;
    }
  }

  private InputStream openPartition(int object) throws IOException {
    if (!(partitions.get(object) instanceof Partition partition)) {
      return InputStream.nullInputStream();
    }
    partition.output().flush();
    return new BufferedInputStream(Channels.newInputStream(partition.channel().position(0)));
  }

  private RestoredObject replayObject(ObjectBackup backup, ScratchStore scratch)
      throws IOException {
    int object = backup.object();
    ChangeReplayer replayer =
        new ChangeReplayer(backups.cluster(), object, scratch.buildState(), getEndTimeMs());
    ProgressTimer timer = new ProgressTimer(progress);
    long height = backup.getHeight();
    int pendingCount = 0;
    try (InputStream input = openPartition(object)) {
      while (ChangeBlock.parseDelimitedFrom(input) instanceof ChangeBlock block) {
        replayer.replayBlock(
            block,
            services.computeIfAbsent(
                block.getService(),
                version -> CertifiedSnapshot.loadService(version, catalog).getService()),
            catalog);
        height = block.getHeight();
        pendingCount += block.getChangesCount() + block.getRetainedResultsCount();
        if (pendingCount >= CHANGES_PER_COMMIT) {
          pendingCount = 0;
          replayer =
              new ChangeReplayer(
                  backups.cluster(),
                  object,
                  scratch.limitMemory(replayer.commitState()),
                  getEndTimeMs());
          timer.reportIfDue(
              () ->
                  "object %d: replayed up to %s"
                      .formatted(object, Instant.ofEpochMilli(block.getLogTimeMs())));
        }
      }
    } catch (InvalidMessageException e) {
      throw new IOException(files.directory() + ": " + e.getMessage(), e);
    }
    ArchiveEnd.Head head = end.getHead(object);
    if (replayer.getHead().getSequence() == head.certified().cursor().sequence()) {
      height = Math.max(height, head.height());
    }
    return new RestoredObject(backup, replayer.commitState(), height);
  }
}
