package io.cordon.execution;

import com.google.protobuf.ByteString;
import io.cordon.api.StoredRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** The entries of a state that a service can read at one log time, for exports and restores. */
public final class ServiceEntries {
  /** An entry with the hash of its key. The value is shared, not copied. */
  @SuppressWarnings("ArrayRecordComponent")
  public record HashedEntry(ByteString keyHash, byte[] value, long expiresAtMs) {
    /** Throws IllegalArgumentException unless a service could have stored the entry. */
    public HashedEntry {
      if (keyHash.size() != KeyHash.BYTES || keyHash.byteAt(0) < 0) {
        throw new IllegalArgumentException(
            "the key hash must have " + KeyHash.BYTES + " bytes and a first bit of 0");
      }
      if (value.length > ExecutionLimits.MAX_VALUE_BYTES) {
        throw new IllegalArgumentException(
            "the value has " + value.length + " bytes, limit " + ExecutionLimits.MAX_VALUE_BYTES);
      }
    }

    public static HashedEntry hashEntry(StoredRecord.Entry entry) {
      return new HashedEntry(hashKey(entry.key()), entry.value(), entry.expiresAtMs());
    }

    public static ByteString hashKey(byte[] key) {
      ByteBuffer hash = ByteBuffer.allocate(KeyHash.BYTES);
      KeyHash.hashServiceKey(key).writeHash(hash);
      return ByteString.copyFrom(hash.array());
    }

    KeyHash decodeKeyHash() {
      return KeyHash.readHash(keyHash.toByteArray(), 0);
    }
  }

  private final ObjectState state;

  /** Equals {@link #state}, and keeps the records of the last lookups. */
  private final ObjectState lookupState;

  private final long horizonMs;

  public ServiceEntries(ObjectState state, long logTimeMs, OptionalLong retentionMs) {
    this.state = state;
    lookupState = state.withLoadedNodes();
    BatchState batch = new BatchState(state, logTimeMs);
    batch.applyRetention(retentionMs, /* minHorizonMs= */ Long.MIN_VALUE);
    horizonMs = batch.getHorizonMs();
  }

  public Optional<byte[]> findValue(byte[] key) {
    return lookupState.findValue(key, horizonMs);
  }

  /**
   * Returns the position of {@code entry} among all of the state's entries, if its key is stored
   * with the same value and expiry time.
   */
  public OptionalLong findEntryIndex(HashedEntry entry) {
    KeyHash key = entry.decodeKeyHash();
    TrieReader.PageLookup page =
        lookupState.reader.findPage(state.rootNode, key, /* countsEntries= */ true);
    byte[] bytes = page.entries();
    long index = page.firstEntryIndex();
    for (int offset = 0; offset < bytes.length; offset = Page.getEntryEnd(bytes, offset), index++) {
      if (Page.getExpiryMs(bytes, offset) == entry.expiresAtMs()
          && horizonMs < entry.expiresAtMs()
          && KeyHash.readHash(bytes, offset).equals(key)
          && Arrays.equals(readEntry(bytes, offset).value(), entry.value())) {
        return OptionalLong.of(index);
      }
    }
    return OptionalLong.empty();
  }

  /** Visits the entries in order of key hash. */
  public void visitEntries(Consumer<HashedEntry> visitor) {
    visitEntries(_ -> true, visitor);
  }

  /** Visits the entries whose {@link #findEntryIndex index} passes {@code filter}. */
  public void visitEntries(LongPredicate filter, Consumer<HashedEntry> visitor) {
    visitNode(state.getRootSubtree(), 0, filter, visitor);
  }

  private void visitNode(
      Subtree subtree, long firstIndex, LongPredicate filter, Consumer<HashedEntry> visitor) {
    if (subtree.node instanceof Branch) {
      Subtree.Children children = subtree.readChildren();
      visitNode(children.left(), firstIndex, filter, visitor);
      visitNode(children.right(), firstIndex + children.left().node.entryCount, filter, visitor);
      return;
    }
    byte[] bytes = subtree.readEntries();
    long index = firstIndex;
    for (int offset = 0; offset < bytes.length; offset = Page.getEntryEnd(bytes, offset), index++) {
      long expiresAtMs = Page.getExpiryMs(bytes, offset);
      if (KeyHash.isServiceKey(bytes, offset) && horizonMs < expiresAtMs && filter.test(index)) {
        visitor.accept(readEntry(bytes, offset));
      }
    }
  }

  /**
   * Returns the state in which each visible entry has the expiry time that {@code mapper} computes.
   *
   * @param deletesExpired whether the other service entries become invisible under every retention
   */
  public ObjectState replaceExpiries(ToLongFunction<HashedEntry> mapper, boolean deletesExpired) {
    return new ObjectState(
        replaceInNode(state.getRootSubtree(), mapper, deletesExpired), state.reader);
  }

  private TrieNode replaceInNode(
      Subtree subtree, ToLongFunction<HashedEntry> mapper, boolean deletesExpired) {
    if (subtree.node instanceof Branch) {
      Subtree.Children children = subtree.readChildren();
      TrieNode left = replaceInNode(children.left(), mapper, deletesExpired);
      TrieNode right = replaceInNode(children.right(), mapper, deletesExpired);
      return left.equals(children.left().node) && right.equals(children.right().node)
          ? subtree.node
          : new Branch(left, right);
    }
    byte[] oldBytes = subtree.readEntries();
    byte[] bytes = oldBytes.clone();
    for (int offset = 0; offset < bytes.length; offset = Page.getEntryEnd(bytes, offset)) {
      boolean visible = horizonMs < Page.getExpiryMs(bytes, offset);
      if (KeyHash.isServiceKey(bytes, offset) && (visible || deletesExpired)) {
        ByteBuffer.wrap(bytes)
            .putLong(
                offset + KeyHash.BYTES,
                visible
                    ? mapper.applyAsLong(readEntry(bytes, offset))
                    : Entry.ABSENT.expiresAtMs());
      }
    }
    return Arrays.equals(bytes, oldBytes) ? subtree.node : Page.wrapEntries(bytes);
  }

  private static HashedEntry readEntry(byte[] bytes, int offset) {
    return new HashedEntry(
        ByteString.copyFrom(bytes, offset, KeyHash.BYTES),
        Arrays.copyOfRange(
            bytes, offset + Page.ENTRY_HEADER_BYTES, Page.getEntryEnd(bytes, offset)),
        Page.getExpiryMs(bytes, offset));
  }
}
