package io.cordon.node;

import io.cordon.protocol.EncodingArena;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import java.util.ArrayList;
import java.util.List;

/** The latest updates, of consecutive commits. */
final class FeedBacklog {
  static final int MAX_UPDATES = 1024;
  static final long MAX_BYTES = 16 << 20;

  private final EncodingArena arena = new EncodingArena();
  private final List<EncodingArena.Entry> entries = new ArrayList<>();
  private long lastIndex;
  private long byteCount;

  void addUpdate(ClusterUpdate update) {
    if (update.getCommitIndex() != lastIndex + 1) {
      clear();
    }
    lastIndex = update.getCommitIndex();
    entries.add(arena.addMessage(update));
    byteCount += update.getSerializedSize();
    while (entries.size() > MAX_UPDATES || byteCount > MAX_BYTES) {
      EncodingArena.Entry oldest = entries.removeFirst();
      byteCount -= oldest.getByteCount();
      arena.releaseEntry(oldest);
    }
  }

  boolean hasUpdate(long commitIndex) {
    return commitIndex <= lastIndex && commitIndex > lastIndex - entries.size();
  }

  /** Requires {@link #hasUpdate}. */
  ClusterUpdate decodeUpdate(long commitIndex) {
    EncodingArena.Entry entry = entries.get(entries.size() - 1 - (int) (lastIndex - commitIndex));
    return Messages.parseTrusted(ClusterUpdate.parser(), entry.copyEncoding());
  }

  void clear() {
    entries.forEach(arena::releaseEntry);
    entries.clear();
    byteCount = 0;
  }
}
