package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.evidence.RecordVerifier;
import io.cordon.gateway.Json;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "evidence",
    description = "Work with exclusion records.",
    subcommands = EvidenceCommand.Export.class)
final class EvidenceCommand {
  @Command(
      name = "export",
      description =
          "Save the verified record of a domain's exclusion. It can contain request data.")
  static final class Export implements Callable<Integer> {
    @Mixin GenesisOptions genesis;
    @Mixin ServiceOptions services;

    @Option(
        names = "--domain",
        required = true,
        paramLabel = "NAME",
        description = "The excluded domain.")
    String domainName;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The new record file.")
    Path recordFile;

    @Mixin AuditOptions audit;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException, InvalidMessageException {
      try (CordonClient client = genesis.connectClient()) {
        ClientKey key =
            audit
                .loadKey(client, genesis.file)
                .orElseThrow(
                    () ->
                        new InvalidFileException(
                            genesis.file.resolveSibling(ClusterDirectory.AUDITOR_KEY_FILE_NAME),
                            "does not exist; give an audit key with --key"));
        RecordChecker checker =
            new RecordChecker(client.getCluster(), services.createCatalog(genesis.file));
        ByteString record = checker.exportExclusion(client, key, domainName, audit.timeoutMs);
        Optional<String> pending =
            checker.describePendingExclusion(RecordVerifier.parseRecord(record));
        DurableFiles.writePrivateFile(recordFile, record.toByteArray());
        List<String> lines = new ArrayList<>();
        lines.add(
            "Wrote the exclusion record of %s to %s (%d bytes)."
                .formatted(domainName, recordFile, record.size()));
        pending.ifPresent(text -> lines.add("The exclusion is pending: " + text + "."));
        output.printReport(
            Json.createObject()
                .put("domain", domainName)
                .put("file", recordFile.toString())
                .put("byte_count", record.size())
                .put("pending", pending.isPresent()),
            lines);
        return CordonCommand.EXIT_SUCCESS;
      }
    }
  }
}
