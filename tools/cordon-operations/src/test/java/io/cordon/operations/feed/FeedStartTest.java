package io.cordon.operations.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedStartTest {
  private static final ByteString DIGEST = ByteString.copyFromUtf8("digest");
  private static final ObjectCursor UNREAD = new ObjectCursor(0, ByteString.EMPTY, 0);
  private static final ObjectCursor BACKUP = new ObjectCursor(9, DIGEST, 0);
  private static final ObjectCursor CONSUMED = new ObjectCursor(3, DIGEST, 499);

  @Test
  void aBackupReplacesOnlyThePositionsOfUnreadObjects() {
    assertThat(
            FeedStart.resumeCursor(createCursor(UNREAD, CONSUMED), createCursor(BACKUP, BACKUP), 0))
        .isEqualTo(createCursor(BACKUP, CONSUMED));
  }

  @Test
  void aStartTimeSkipsHistoryButNeverRepeatsABlock() {
    FeedCursor stored = createCursor(CONSUMED, BACKUP);
    assertThat(FeedStart.resumeCursor(stored, stored, 500)).isEqualTo(stored);
    assertThat(FeedStart.resumeCursor(stored, stored, 501))
        .isEqualTo(createCursor(new ObjectCursor(0, ByteString.EMPTY, 500), BACKUP));
  }

  private static FeedCursor createCursor(ObjectCursor... objects) {
    return new FeedCursor(DIGEST, List.of(objects));
  }
}
