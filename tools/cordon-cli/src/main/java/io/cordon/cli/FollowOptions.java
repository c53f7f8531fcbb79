package io.cordon.cli;

import io.cordon.backup.RetriedCalls;
import io.cordon.client.changefeed.FeedOptions;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** How a command reads the change feed. */
final class FollowOptions {
  @Option(
      names = "--follow",
      description = "Continue after the writes that were confirmed before the start.")
  boolean follow;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = TimeoutConverter.class,
      description = "How long an object may make no progress. Default: 60, or 600 with --follow.")
  private long timeoutMs;

  RetriedCalls createCalls(Consumer<String> progress) {
    return new RetriedCalls(createFeedOptions().timeoutMs(), progress);
  }

  FeedOptions createFeedOptions() {
    FeedOptions defaults = follow ? FeedOptions.FOLLOW : FeedOptions.CATCH_UP;
    return timeoutMs == 0 ? defaults : new FeedOptions(follow, 0, timeoutMs);
  }
}
