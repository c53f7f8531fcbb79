package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.backup.ArchiveFiles;
import io.cordon.backup.ArchiveVerifier;
import io.cordon.backup.BackupDirectory;
import io.cordon.gateway.Json;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description =
        "Verify an exclusion record, a receipt, a backup or an archive offline. Exits 1 if it is not valid.")
final class VerifyCommand implements Callable<Integer> {
  /** The largest protobuf message: an exclusion record has the membership of every epoch. */
  private static final long MAX_FILE_BYTES = Integer.MAX_VALUE;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;

  @CommandLine.Parameters(
      paramLabel = "RECORD",
      description =
          "An exclusion record, a receipt record, a saved gateway response, or the directory of a backup or an archive.")
  Path recordFile;

  @CommandLine.Option(
      names = "--epochs",
      paramLabel = "FILE",
      description =
          "The operators' latest epoch file. Default: epochs.json next to the genesis file.")
  @Nullable Path epochFile;

  @CommandLine.Option(
      names = "--allow-unendorsed",
      description =
          "Accept a receipt that at most f domains signed or endorsed, and so can have forged. Only for one from trusted storage.")
  boolean allowsUnendorsed;

  @Mixin ObjectOptions objects;
  @Mixin UncertifiedOptions uncertifiedOptions;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (Files.isDirectory(recordFile)) {
      return verifyBackup();
    }
    if (!Files.isRegularFile(recordFile)) {
      throw new InvalidFileException(recordFile, "does not exist or is not a regular file");
    }
    if (Files.size(recordFile) > MAX_FILE_BYTES) {
      throw new InvalidFileException(recordFile, "is larger than " + MAX_FILE_BYTES + " bytes");
    }
    ByteString file = ByteString.copyFrom(Files.readAllBytes(recordFile));
    ClusterIdentity cluster = readTrustAnchor();
    try {
      ObjectNode report =
          new RecordChecker(cluster, services.createCatalog(genesis.file))
              .verifyFile(file, allowsUnendorsed);
      output.printReport(report, RecordChecker.describeReport(report));
      return CordonCommand.EXIT_SUCCESS;
    } catch (InvalidMessageException e) {
      return printInvalid(e);
    }
  }

  private ClusterIdentity readTrustAnchor() throws IOException {
    return epochFile == null
        ? genesis.readIdentityWithEpochs()
        : EpochFile.readEpochs(genesis.readIdentity(), epochFile);
  }

  private int verifyBackup() throws IOException {
    ClusterIdentity cluster = readTrustAnchor();
    BackupDirectory backup = uncertifiedOptions.openBackup(cluster, recordFile);
    BackupReport report = new BackupReport(output, objects.listObjects(cluster));
    try {
      ArchiveFiles archive = new ArchiveFiles(cluster, recordFile);
      if (archive.isPresent()) {
        output.printSummary(
            Json.createObject().put("valid", true).put("kind", "archive"),
            "Valid archive",
            ArchiveVerifier.verifyArchive(
                archive,
                objects.listObjects(cluster),
                backup.decryption(),
                backup.allowsOldCertificates(),
                output::printProgress));
        return CordonCommand.EXIT_SUCCESS;
      }
      for (int object : objects.listObjects(cluster)) {
        report.addObject(backup.readObject(object));
      }
    } catch (InvalidFileException e) {
      return printInvalid(e);
    }
    report.printSummary("Valid backup");
    return CordonCommand.EXIT_SUCCESS;
  }

  private int printInvalid(Exception cause) {
    output.printReport(
        Json.createObject().put("valid", false).put("reason", cause.getMessage()),
        List.of("INVALID: " + cause.getMessage()));
    return CordonCommand.EXIT_FAILURE;
  }
}
