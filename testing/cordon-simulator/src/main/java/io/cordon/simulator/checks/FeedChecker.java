package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Change;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks what one consumer of the change feed has committed against the sequential replay. */
public final class FeedChecker {
  private final ShardHistories histories;
  private final Map<Integer, Integer> changeCountsByObject = new HashMap<>();

  FeedChecker(ShardHistories histories) {
    this.histories = histories;
  }

  /** Hashes the fields of a request that a change keeps. */
  static ByteString hashContent(Request request) {
    return MessageDigests.hashRequest(request.toBuilder().clearObject().clearSessionId().build());
  }

  public void checkRange(ChangeRange range) {
    List<Result> expected = histories.listChanges(range.object());
    int count = changeCountsByObject.getOrDefault(range.object(), 0);
    for (ChangeBlock block : range.blocks()) {
      for (Change change : block.getChangesList()) {
        Result actual =
            Result.newBuilder()
                .setRequestDigest(hashContent(change.getRequest()))
                .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
                .setPayload(change.getResult())
                .setHeight(block.getHeight())
                .setIndex(change.getIndex())
                .setLogTimeMs(block.getLogTimeMs())
                .build();
        Result next = count < expected.size() ? expected.get(count) : null;
        Invariant.FEED_MATCHES_REPLAY.checkCondition(
            actual.equals(next) && block.getObject() == range.object(),
            "change %d of object %d is %s, but the replay has %s",
            count,
            range.object(),
            actual,
            next);
        count++;
      }
    }
    changeCountsByObject.put(range.object(), count);
    Invariant.FEED_IS_COMPLETE.checkCondition(
        count == expected.size() || expected.get(count).getLogTimeMs() > range.end().watermarkMs(),
        "the watermark %d of object %d covers change %d, which the feed has not returned",
        range.end().watermarkMs(),
        range.object(),
        count);
  }

  public void checkComplete(int object) {
    int expectedCount = histories.listChanges(object).size();
    int count = changeCountsByObject.getOrDefault(object, 0);
    Invariant.FEED_IS_COMPLETE.checkCondition(
        count == expectedCount,
        "the feed finished after %d changes of object %d, expected %d",
        count,
        object,
        expectedCount);
  }

  public long countChanges() {
    return changeCountsByObject.values().stream().mapToLong(Integer::longValue).sum();
  }
}
