package io.cordon.testkit.load;

import io.cordon.testkit.files.InputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Part {@code index} (from 0) of a trace that {@code count} load processes share. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public static Shard parseShard(String text) {
    Matcher matcher = Pattern.compile("(\\d{1,4})/(\\d{1,4})").matcher(text.strip());
    if (matcher.matches()) {
      Shard shard =
          new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
      if (shard.index() < shard.count()) {
        return shard;
      }
    }
    throw new InputException("--shard must be i/n with 0 <= i < n, got '" + text + "'");
  }

  /**
   * The preload is split by object, which keeps each prescription's stages in order without
   * coordination. Timed requests are split by pharmacy, so that every shard has the same skew.
   */
  boolean ownsRequest(PreparedRequest request) {
    return (request.line().isPreload() ? request.object() : request.line().pharmacy()) % count
        == index;
  }
}
