package io.cordon.operations.feed;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import java.util.ArrayList;
import java.util.List;

/** Combines a stored cursor with the start that a command's options request. */
public final class FeedStart {
  /** The position that a run without options stores before it has read an object. */
  private static final ObjectCursor UNREAD = new ObjectCursor(0, ByteString.EMPTY, 0);

  private FeedStart() {}

  public static boolean hasUnreadObject(FeedCursor stored) {
    return stored.objects().contains(UNREAD);
  }

  /**
   * Starts unread objects at {@code requested}. Others skip to {@code sinceMs}, because earlier
   * changes would not be printed, and the hosts may have deleted them.
   */
  public static FeedCursor resumeCursor(FeedCursor stored, FeedCursor requested, long sinceMs) {
    List<ObjectCursor> cursors = new ArrayList<>(stored.objects());
    for (int object = 0; object < cursors.size(); object++) {
      if (cursors.get(object).equals(UNREAD)) {
        cursors.set(object, requested.objects().get(object));
      } else if (isBefore(cursors.get(object), sinceMs)) {
        cursors.set(object, new ObjectCursor(0, ByteString.EMPTY, sinceMs - 1));
      }
    }
    return new FeedCursor(stored.clusterId(), cursors);
  }

  /**
   * A watermark can be 1 ms before the last consumed block. A backup's position has no watermark,
   * so it can follow any time.
   */
  private static boolean isBefore(ObjectCursor cursor, long timeMs) {
    return cursor.watermarkMs() > 0 && cursor.watermarkMs() + 1 < timeMs;
  }
}
