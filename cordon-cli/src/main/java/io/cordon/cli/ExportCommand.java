package io.cordon.cli;

import io.cordon.cli.backup.BackupDirectory;
import io.cordon.cli.backup.CertifiedSnapshot;
import io.cordon.cli.backup.RecordExporter;
import io.cordon.cli.setup.ServiceSpec;
import io.cordon.gateway.Json;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Verify a backup and write its records and clients as JSON Lines, which 'restore records' accepts. The file holds all data, unencrypted.")
final class ExportCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIR",
      description = "A backup of all objects of the cluster that --genesis names.")
  Path backupDirectory;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A new file, which only its owner can read.")
  Path outputFile;

  @Mixin ServiceOptions services;
  @Mixin UncertifiedOptions uncertifiedOptions;
  @Mixin LostObjectOptions lostObjectOptions;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    BackupDirectory backups =
        lostObjectOptions.omitLostObjects(
            uncertifiedOptions.openBackup(genesis.readIdentityWithEpochs(), backupDirectory));
    CertifiedSnapshot snapshot = backups.readNewestSnapshot();
    ServiceSpec service = services.loadService(genesis.file, snapshot);
    if (Files.exists(outputFile, LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidFileException(outputFile, "already exists");
    }
    // A query on an interrupted export would silently omit records, so that has another name.
    Path partialFile =
        outputFile.resolveSibling(outputFile.getFileName() + "." + UUID.randomUUID() + ".partial");
    partialFile.toFile().deleteOnExit();
    OutputStream stream = new BufferedOutputStream(DurableFiles.createPrivateFile(partialFile));
    long lineCount;
    try (stream) {
      lineCount =
          new RecordExporter(backups, snapshot, service, stream)
              .exportBackup(output::printProgress);
    } catch (IOException | RuntimeException | Error e) {
      Files.delete(partialFile);
      throw e;
    }
    DurableFiles.syncPath(partialFile);
    Files.move(partialFile, outputFile);
    DurableFiles.syncWithParent(outputFile);
    output.printReport(
        Json.createObject().put("file", outputFile.toString()).put("line_count", lineCount),
        List.of("Wrote %s: %d lines.".formatted(outputFile, lineCount)));
    return CordonCommand.EXIT_SUCCESS;
  }
}
