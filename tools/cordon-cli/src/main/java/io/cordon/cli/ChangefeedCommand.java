package io.cordon.cli;

import io.cordon.backup.RetriedCalls;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.changefeed.ChangeFeed;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.operations.feed.ChangeDecoder;
import io.cordon.operations.feed.ChangeOutput;
import io.cordon.operations.feed.CursorLock;
import io.cordon.operations.feed.FeedPrinter;
import io.cordon.operations.feed.FeedStart;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.files.FileChecks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
  @Mixin GenesisOptions genesis;
  @Mixin ChangefeedKeyOptions keyOptions;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Start after this position if the file exists, and keep it up to date.")
  @Nullable Path cursorFile;

  @Option(
      names = "--unbuffered-reader",
      description =
          "The pipe's reader stores each line before it reads the next, so the cursor may advance before the end.")
  boolean isReaderUnbuffered;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sinceMs > untilMs) {
      throw new IllegalArgumentException("--since is after --until");
    }
    clientNames.replaceAll(name -> name.strip().toLowerCase(Locale.ROOT));
    ChangeDecoder decoder = new ChangeDecoder(services.createCatalog(genesis.file));

    try (CursorLock _ = cursorFile == null ? null : new CursorLock(cursorFile);
        CordonClient client = genesis.connectClient()) {
      RetriedCalls calls = followOptions.createCalls(this::printProgress);
      ClientKey key = keyOptions.loadKey(client, genesis, calls);
      FeedPrinter printer =
          new FeedPrinter(
              decoder,
              new FeedPrinter.Filter(clientNames, sinceMs, untilMs),
              backupDirectory == null ? FeedCursor.createAtEmptyState(client.getCluster()) : null,
              this::printProgress);
      printer.checkClientNames(client, calls);
      FeedCursor start = findStart(client.getCluster());
      PrintWriter writer = command.commandLine().getOut();
      try (ChangeFeed feed =
              ChangeFeed.open(client, key, start, followOptions.createFeedOptions());
          ChangeOutput output =
              new ChangeOutput(
                  writer, writer instanceof StandardOutputWriter, isReaderUnbuffered, cursorFile)) {
        printer.printFeed(feed, start, output, followOptions.follow);
      } catch (FeedException e) {
        throw e.isCursorUnusable() && cursorFile != null
            ? new IOException(
                "%s. The position in %s takes precedence over --backup; delete that file to abandon it"
                    .formatted(e.getMessage(), cursorFile),
                e)
            : e;
      }
    }
    return CordonCommand.EXIT_SUCCESS;
  }

  private FeedCursor findStart(ClusterIdentity cluster) throws IOException {
    if (cursorFile == null || !FileChecks.isPresent(cursorFile)) {
      return readRequestedStart(cluster);
    }
    FeedCursor stored = ChangeOutput.readCursor(cluster, cursorFile);
    return FeedStart.resumeCursor(
        stored, FeedStart.hasUnreadObject(stored) ? readRequestedStart(cluster) : stored, sinceMs);
  }

  private FeedCursor readRequestedStart(ClusterIdentity cluster) throws IOException {
    if (backupDirectory == null) {
      return FeedCursor.createAfterTime(cluster, sinceMs - 1);
    }
    return decryption.openBackup(cluster, backupDirectory).readFeedCursor(this::printProgress);
  }

  private void printProgress(String line) {
    command.commandLine().getErr().println(line.replaceAll("\\p{Cc}", "?"));
  }
}
