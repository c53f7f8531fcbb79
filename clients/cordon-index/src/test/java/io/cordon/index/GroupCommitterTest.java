package io.cordon.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupCommitterTest {
  private final CompletableFuture<Boolean> succeeds = new CompletableFuture<>();
  private final List<FeedPage> transactions = new CopyOnWriteArrayList<>();
  private final GroupCommitter committer =
      new GroupCommitter(
          page -> {
            transactions.add(page);
            if (!succeeds.join()) {
              throw new IOException("disk full");
            }
          });

  @Test
  void pagesThatArriveDuringATransactionFormTheNextOne() throws Exception {
    committer.addPage(createPage(1));
    committer.addPage(createPage(2));
    committer.addPage(createPage(3));
    succeeds.complete(true);
    committer.close();

    assertThat(transactions).containsExactly(createPage(1), createPage(2, 3));
  }

  @Test
  void noTransactionFollowsAFailedOne() throws Exception {
    committer.addPage(createPage(1));
    committer.addPage(createPage(2));
    succeeds.complete(false);

    assertThatThrownBy(committer::close).isInstanceOf(IOException.class).hasMessage("disk full");
    committer.close();
    assertThat(transactions).containsExactly(createPage(1));
  }

  private static FeedPage createPage(int... watermarksMs) {
    List<ChangeRange> ranges =
        IntStream.of(watermarksMs)
            .mapToObj(timeMs -> new ObjectCursor(0, ByteString.EMPTY, timeMs))
            .map(end -> new ChangeRange(0, List.of(), end, Optional.empty()))
            .toList();
    return new FeedPage(ranges, new FeedCursor(ByteString.EMPTY, List.of(ranges.getLast().end())));
  }
}
