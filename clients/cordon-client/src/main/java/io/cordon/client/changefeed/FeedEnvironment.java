package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a {@link FeedReader} uses. Each call runs one callback, on the
 * reader's thread and after the call has returned.
 */
public interface FeedEnvironment {
  long getMonotonicTimeMs();

  RandomGenerator getRandom();

  /** Returns the bytes that {@code host} has sent so far, including incomplete replies. */
  long getReceivedBytes(int host);

  /** Sends a new request with {@code reads_change_head}. */
  void readHead(int object, Consumer<Outcome> callback);

  /** {@code onFailure} gets the reason of a refusal, an error or a timeout. */
  void fetchBlocks(
      int host, ChangePath path, Consumer<ChangeBlocks> onReply, Consumer<String> onFailure);
}
