package io.cordon.operations.feed;

import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.backup.ProgressTimer;
import io.cordon.backup.RetriedCalls;
import io.cordon.client.CordonClient;
import io.cordon.client.changefeed.ChangeFeed;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.gateway.Json;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.Genesis;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints the selected changes of a feed as JSON Lines. */
public final class FeedPrinter {
  private static final long PAGE_WAIT_MS = 50;

  /** A signal ends the output between two writes, so a write must be short for a slow reader. */
  private static final int MAX_WRITE_CHARACTERS = 32 << 10;

  /** Both log times are inclusive. Empty {@code clientNames} select every client. */
  public record Filter(List<String> clientNames, long sinceMs, long untilMs) {}

  private final ChangeDecoder decoder;
  private final Filter filter;
  private final Consumer<String> progress;
  private long changeCount;

  /** Null with a backup, and after the warning. */
  private @Nullable FeedCursor emptyStart;

  /** A feed that does not start at {@code emptyStart} causes one warning of earlier data. */
  public FeedPrinter(
      ChangeDecoder decoder,
      Filter filter,
      @Nullable FeedCursor emptyStart,
      Consumer<String> progress) {
    this.decoder = decoder;
    this.filter = filter;
    this.emptyStart = emptyStart;
    this.progress = progress;
  }

  /** A misspelt name would look like a client without changes. */
  public void checkClientNames(CordonClient client, RetriedCalls calls)
      throws IOException, InterruptedException {
    Set<String> unknownNames = new TreeSet<>(filter.clientNames());
    Genesis content = client.getCluster().getGenesis();
    content.getClientsList().forEach(entry -> unknownNames.remove(entry.getName()));
    if (!unknownNames.isEmpty()) {
      calls
          .callUntilSuccess(() -> client.fetchHistory(calls.timeoutMs()))
          .listClients(content)
          .values()
          .forEach(entry -> unknownNames.remove(entry.getName()));
    }
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "--client has %s, expected names that 'cordon clients' lists".formatted(unknownNames));
    }
  }

  public void printFeed(ChangeFeed feed, FeedCursor start, ChangeOutput output, boolean follows)
      throws IOException, InterruptedException {
    output.writePage("", start);
    List<ObjectCursor> cursors = new ArrayList<>(start.objects());
    ProgressTimer timer = new ProgressTimer(progress);
    Set<Integer> stoppedObjects = new HashSet<>();
    long watermarkMs = start.getWatermarkMs();
    while (!feed.isFinished() && watermarkMs < filter.untilMs()) {
      FeedPage page = feed.pollPage(PAGE_WAIT_MS);
      StringBuilder lines = new StringBuilder();
      for (ChangeRange range : page.ranges()) {
        if (start.objects().get(range.object()).digest().isEmpty()) {
          warnOfEarlierData(range);
        }

        for (ChangeBlock block : range.blocks()) {
          if (block.getLogTimeMs() <= filter.untilMs()) {
            if (lines.length() >= MAX_WRITE_CHARACTERS) {
              cursors.set(range.object(), createCursorBefore(block, block.getLogTimeMs() - 1));
              output.writePage(lines.toString(), new FeedCursor(start.clusterId(), cursors));
              lines.setLength(0);
            }
            formatBlock(feed, block, lines);
          } else if (stoppedObjects.add(range.object())) {
            cursors.set(range.object(), createCursorBefore(block, filter.untilMs()));
          }
        }
        if (!stoppedObjects.contains(range.object())) {
          cursors.set(range.object(), range.end());
        }
      }
      output.writePage(lines.toString(), new FeedCursor(start.clusterId(), cursors));
      watermarkMs = page.cursor().getWatermarkMs();
      timer.reportFeed(feed, follows, changeCount, watermarkMs);
    }
    if (filter.untilMs() != Long.MAX_VALUE && watermarkMs < filter.untilMs()) {
      throw new IOException(
          "--until is %s, but the changes are complete only until %s; run it again later, or add --follow"
              .formatted(
                  Instant.ofEpochMilli(filter.untilMs()), Instant.ofEpochMilli(watermarkMs)));
    }
  }

  private static ObjectCursor createCursorBefore(ChangeBlock block, long watermarkMs) {
    return new ObjectCursor(block.getSequence() - 1, block.getPreviousDigests(0), watermarkMs);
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
      progress.accept(
          "warning: object %d has data from an import, a restore or an earlier release, which precedes the feed; 'cordon export' prints it"
              .formatted(range.object()));
    }
  }

  private void formatBlock(ChangeFeed feed, ChangeBlock block, StringBuilder lines)
      throws IOException {
    changeCount += block.getChangesCount();
    if (block.getLogTimeMs() < filter.sinceMs()) {
      return;
    }
    ServiceCodec codec = decoder.getCodec(block);
    for (Change change : block.getChangesList()) {
      String clientName = feed.getClientName(change.getRequest().getClient());
      if (filter.clientNames().isEmpty() || filter.clientNames().contains(clientName)) {
        lines.append(
            new String(
                Json.encodeLine(ChangeDecoder.decodeChange(codec, block, change, clientName)),
                StandardCharsets.UTF_8));
      }
    }
  }
}
