package io.cordon.cli;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.ExportFile;
import io.cordon.gateway.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Verify a backup and write its records and clients as JSON Lines, which 'restore records' accepts. The file holds all data; see --encrypt-to.")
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
  @Mixin EncryptionOptions encryption;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    BackupDirectory backups =
        lostObjectOptions.omitLostObjects(
            uncertifiedOptions.openBackup(genesis.readIdentityWithEpochs(), backupDirectory));
    long lineCount =
        ExportFile.writeExport(
            backups,
            services.createCatalog(genesis.file),
            outputFile,
            encryption.readKeys(),
            output::printProgress);
    output.printReport(
        Json.createObject().put("file", outputFile.toString()).put("line_count", lineCount),
        List.of("Wrote %s: %d lines.".formatted(outputFile, lineCount)));
    return CordonCommand.EXIT_SUCCESS;
  }
}
