package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A deterministic store that keeps a map of records for each version. */
final class MemoryPageStore implements PageStore {
  interface ReadFault {
    byte[] applyFault(byte[] recordBytes) throws IOException;
  }

  private record Key(NodePosition position, ByteString hash) {}

  private final SequencedMap<ByteString, Map<Key, NodeRecord>> versions = new LinkedHashMap<>();
  private final Map<Key, NodeRecord> staged = new HashMap<>();
  ReadFault readFault = bytes -> bytes;
  int readCount;

  @Override
  public synchronized List<ByteString> listRoots() {
    return List.copyOf(versions.keySet());
  }

  @Override
  public synchronized NodeRecord readRecord(NodePosition position, ByteString hash)
      throws IOException {
    readCount++;
    NodeRecord found =
        findRecord(new Key(position, hash))
            .orElseThrow(() -> new IOException("no version has the record"));
    return new NodeRecord(readFault.applyFault(found.getBytes().clone()));
  }

  @Override
  public synchronized void writeVersion(Subtree root) {
    Map<Key, NodeRecord> records = new HashMap<>();
    addSubtree(root, records);
    versions.putLast(root.getHash(), records);
    staged.clear();
  }

  @Override
  public synchronized void deleteVersion(ByteString root) {
    versions.remove(root);
  }

  @Override
  public synchronized void stageSubtree(Subtree subtree, boolean sharesRecords) {
    addSubtree(subtree, staged);
  }

  @Override
  public synchronized void discardStagedSubtrees() {
    staged.clear();
  }

  private Optional<NodeRecord> findRecord(Key key) {
    return Stream.concat(Stream.of(staged), versions.values().stream())
        .map(records -> records.get(key))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private void addSubtree(Subtree subtree, Map<Key, NodeRecord> records) {
    Key key = new Key(subtree.getPosition(), subtree.getHash());
    shareRecords(key, records);
    if (!records.containsKey(key)) {
      Subtree.Content content = subtree.readContent();
      records.put(key, content.getRecord());
      IntStream.range(0, content.getRecord().getChildCount())
          .forEach(index -> addSubtree(content.getChild(index), records));
    }
  }

  private void shareRecords(Key key, Map<Key, NodeRecord> records) {
    if (findRecord(key).orElse(null) instanceof NodeRecord found) {
      records.put(key, found);
      for (int index = 0; index < found.getChildCount(); index++) {
        shareRecords(
            new Key(found.getChildPosition(key.position, index), found.getChildHash(index)),
            records);
      }
    }
  }
}
