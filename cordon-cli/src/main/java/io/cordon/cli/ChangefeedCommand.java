package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.backup.ProgressTimer;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.changefeed.ChangeFeed;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.gateway.Json;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.FileChecks;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.FeedCursorRecord;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "changefeed",
    description =
        "Print every executed request that wrote state, verified and in each object's order, as JSON Lines.")
final class ChangefeedCommand implements Callable<Integer> {
  private static final long PAGE_WAIT_MS = 100;

  private static final long MAX_CURSOR_BYTES = 4 << 20;

  @Mixin GenesisOptions genesis;
  @Mixin ChangefeedKeyOptions keyOptions;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Start after this position if the file exists, and keep it up to date.")
  @Nullable Path cursorFile;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description = "Without a stored cursor, start after this backup.")
  @Nullable Path backupDirectory;

  @Mixin FollowOptions followOptions;

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Print only this client's changes; repeatable.")
  List<String> clientNames = new ArrayList<>();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Skip changes before this log time, such as 2026-03-01T09:30:00Z.")
  long sinceMs;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Stop after this log time. The cursor stops there too.")
  long untilMs = Long.MAX_VALUE;

  @Mixin ServiceOptions services;
  @Mixin DecryptionOptions decryption;
  @Spec CommandSpec command;

  private long changeCount;

  /** Null with a backup, and after the warning. */
  private @Nullable FeedCursor emptyStart;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sinceMs > untilMs) {
      throw new IllegalArgumentException("--since is after --until");
    }
    clientNames.replaceAll(name -> name.strip().toLowerCase(Locale.ROOT));
    ChangeDecoder decoder = new ChangeDecoder(services.createCatalog(genesis.file));

    try (CordonClient client = genesis.connectClient()) {
      ClientKey key = keyOptions.loadKey(client, genesis);
      checkClientNames(client);
      FeedCursor start = findStart(client.getCluster());
      try (ChangeFeed feed =
          ChangeFeed.open(client, key, start, followOptions.createFeedOptions())) {
        emptyStart =
            backupDirectory == null ? FeedCursor.createAtEmptyState(client.getCluster()) : null;
        printFeed(feed, decoder, start);
      }
    }
    return CordonCommand.EXIT_SUCCESS;
  }

  /** A misspelt name would look like a client without changes. */
  private void checkClientNames(CordonClient client) throws IOException {
    Set<String> unknownNames = new TreeSet<>(clientNames);
    Genesis content = client.getCluster().getGenesis();
    content.getClientsList().forEach(entry -> unknownNames.remove(entry.getName()));
    if (!unknownNames.isEmpty()) {
      client
          .fetchHistory(FeedOptions.CATCH_UP.timeoutMs())
          .listClients(content)
          .values()
          .forEach(entry -> unknownNames.remove(entry.getName()));
    }
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "--client has %s, expected names that 'cordon clients' lists".formatted(unknownNames));
    }
  }

  private FeedCursor findStart(ClusterIdentity cluster) throws IOException {
    if (cursorFile != null && FileChecks.isPresent(cursorFile)) {
      try {
        FeedCursor cursor =
            FeedCursor.fromRecord(
                JsonFiles.readMessage(cursorFile, MAX_CURSOR_BYTES, FeedCursorRecord.newBuilder())
                    .build());
        cursor.checkCluster(cluster);
        return cursor;
      } catch (InvalidMessageException | FeedException e) {
        throw new InvalidFileException(cursorFile, String.valueOf(e.getMessage()));
      }
    }
    if (backupDirectory == null) {
      return FeedCursor.createAfterTime(cluster, sinceMs - 1);
    }
    return decryption.openBackup(cluster, backupDirectory).readFeedCursor(this::printProgress);
  }

  private void printFeed(ChangeFeed feed, ChangeDecoder decoder, FeedCursor start)
      throws IOException, InterruptedException {
    try (ChangeOutput output = new ChangeOutput(command.commandLine().getOut(), cursorFile)) {
      output.writePage("", start);
      List<ObjectCursor> cursors = new ArrayList<>(start.objects());
      ProgressTimer progress = new ProgressTimer(this::printProgress);
      Set<Integer> stoppedObjects = new HashSet<>();
      long watermarkMs = start.getWatermarkMs();
      while (!feed.isFinished() && watermarkMs < untilMs) {
        FeedPage page = feed.pollPage(PAGE_WAIT_MS);
        StringBuilder lines = new StringBuilder();
        for (ChangeRange range : page.ranges()) {
          if (start.objects().get(range.object()).digest().isEmpty()) {
            warnOfEarlierData(range);
          }

          for (ChangeBlock block : range.blocks()) {
            if (block.getLogTimeMs() <= untilMs) {
              formatBlock(feed, decoder, block, lines);
            } else if (stoppedObjects.add(range.object())) {
              cursors.set(
                  range.object(),
                  new ObjectCursor(block.getSequence() - 1, block.getPreviousDigests(0), untilMs));
            }
          }
          if (!stoppedObjects.contains(range.object())) {
            cursors.set(range.object(), range.end());
          }
        }
        if (!page.ranges().isEmpty()) {
          output.writePage(lines.toString(), new FeedCursor(start.clusterId(), cursors));
        }
        watermarkMs = page.cursor().getWatermarkMs();
        progress.reportFeed(feed, followOptions.follow, changeCount, watermarkMs);
      }
    }
  }

  private void warnOfEarlierData(ChangeRange range) {
    ByteString startDigest =
        range.blocks().isEmpty()
            ? range.end().digest()
            : range.blocks().getFirst().getPreviousDigests(0);
    if (emptyStart != null
        && range.end().sequence() == range.blocks().size()
        && !startDigest.equals(emptyStart.objects().get(range.object()).digest())) {
      emptyStart = null;
      printProgress(
          "warning: object %d has data from an import, a restore or an earlier release, which precedes the feed; 'cordon export' prints it"
              .formatted(range.object()));
    }
  }

  private void formatBlock(
      ChangeFeed feed, ChangeDecoder decoder, ChangeBlock block, StringBuilder lines)
      throws IOException {
    changeCount += block.getChangesCount();
    if (block.getLogTimeMs() < sinceMs) {
      return;
    }
    ServiceCodec codec = decoder.getCodec(block);
    for (Change change : block.getChangesList()) {
      String clientName = feed.getClientName(change.getRequest().getClient());
      if (clientNames.isEmpty() || clientNames.contains(clientName)) {
        lines.append(
            new String(
                Json.encodeLine(ChangeDecoder.decodeChange(codec, block, change, clientName)),
                StandardCharsets.UTF_8));
      }
    }
  }

  private void printProgress(String line) {
    command.commandLine().getErr().println(line.replaceAll("\\p{Cc}", "?"));
  }
}
