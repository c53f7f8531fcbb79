package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.setup.ServiceSpec;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Writes an export atomically, to a file that only its owner can read. */
public final class ExportFile {
  private ExportFile() {}

  /** Returns the line count. {@code outputFile} must not exist. */
  public static long writeExport(
      BackupDirectory backups,
      ServiceCatalog catalog,
      Path outputFile,
      Encryption encryption,
      Consumer<String> progress)
      throws IOException {
    CertifiedSnapshot snapshot = backups.readNewestSnapshot();
    ServiceSpec service = snapshot.loadService(catalog);
    if (Files.exists(outputFile, LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidFileException(outputFile, "already exists");
    }
    // A query on an interrupted export would silently omit records, so that has another name.
    Path partialFile =
        outputFile.resolveSibling(outputFile.getFileName() + "." + UUID.randomUUID() + ".partial");
    partialFile.toFile().deleteOnExit();
    OutputStream stream = new BufferedOutputStream(DurableFiles.createPrivateFile(partialFile));
    AtomicLong lineCount = new AtomicLong();
    Path directory = requireNonNull(outputFile.toAbsolutePath().getParent());
    try (stream) {
      encryption.writeContent(
          stream,
          output ->
              lineCount.set(
                  new RecordExporter(backups, snapshot, service, output)
                      .exportBackup(directory, progress)));
    } catch (IOException | RuntimeException | Error e) {
      Files.delete(partialFile);
      throw e;
    }
    DurableFiles.syncPath(partialFile);
    Files.move(partialFile, outputFile);
    DurableFiles.syncWithParent(outputFile);
    return lineCount.get();
  }
}
