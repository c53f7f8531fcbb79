package io.cordon.benchmarks.pages;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.execution.NodeRecord;
import io.cordon.execution.ObjectState;
import io.cordon.execution.PageStore;
import io.cordon.execution.Subtree;
import io.cordon.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * All stores in one RocksDB database. A record's key is its store, position and hash, so a read is
 * one lookup, and neighbours in the trie are neighbours in a table.
 */
final class RocksBackend implements StoreBackend {
  private final RocksDB database;
  private final WriteOptions synced;
  private final WriteOptions unsynced;
  private final SequencedMap<ByteBuffer, NodeRecord> groups = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxGroupCount;

  RocksBackend(Path directory, long cacheBytes, boolean usesBlobs) throws IOException {
    RocksDB.loadLibrary();
    Files.createDirectories(directory);
    maxGroupCount = cacheBytes / 1000;
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setLevelCompactionDynamicLevelBytes(true)
            .setMaxBytesForLevelMultiplier(5)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setOptimizeFiltersForHits(true)
            .setEnableBlobFiles(usesBlobs)
            .setEnableBlobGarbageCollection(usesBlobs)
            .setBlobGarbageCollectionForceThreshold(0.3)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(10))
                    .setBlockCache(new LRUCache(cacheBytes)));
    if (usesBlobs) {
      options.setTargetFileSizeBase(4 << 20).setMaxBytesForLevelBase(16 << 20);
    }
    synced = new WriteOptions().setSync(true);
    unsynced = new WriteOptions();
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public PageStore openStore(int id) throws IOException {
    try {
      return new Store(id);
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public boolean runCompactionStep() {
    return false;
  }

  @Override
  public void close() throws IOException {
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options);
      database.compactRange();
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
    database.close();
  }

  private final class Store implements PageStore {
    private final byte[] rootsKey;
    private final List<ByteString> roots = new CopyOnWriteArrayList<>();
    private final Set<ByteString> deletedRoots = ConcurrentHashMap.newKeySet();

    Store(int id) throws RocksDBException {
      rootsKey = ByteBuffer.allocate(Integer.BYTES).putInt(id).array();
      byte[] bytes = database.get(rootsKey);
      for (int offset = 0; bytes != null && offset < bytes.length; offset += Digests.DIGEST_BYTES) {
        roots.add(ByteString.copyFrom(bytes, offset, Digests.DIGEST_BYTES));
      }
    }

    @Override
    public List<ByteString> listRoots() {
      return roots.stream().filter(root -> !deletedRoots.contains(root)).toList();
    }

    @Override
    public NodeRecord readRecord(NodePosition position, ByteString hash) throws IOException {
      ByteBuffer key = createKey(position, hash);
      synchronized (groups) {
        if (groups.get(key) instanceof NodeRecord group) {
          return group;
        }
      }
      try {
        if (database.get(key.array()) instanceof byte[] bytes) {
          return cacheGroup(key, new NodeRecord(bytes));
        }
        throw new IOException("no version has the record");
      } catch (RocksDBException e) {
        throw new IOException(e);
      }
    }

    @Override
    public synchronized void writeVersion(Subtree root) throws IOException {
      try (WriteBatch batch = new WriteBatch()) {
        List<ByteString> retained = new ArrayList<>(listRoots());
        writeSubtree(batch, root, retained.isEmpty() ? ByteString.EMPTY : retained.getLast());
        roots.remove(root.getHash());
        roots.add(root.getHash());
        batch.put(rootsKey, ByteString.copyFrom(roots).toByteArray());
        database.write(synced, batch);
        batch.clear();
        for (ByteString deleted : List.copyOf(deletedRoots)) {
          deletedRoots.remove(deleted);
          if (!deleted.equals(root.getHash()) && roots.remove(deleted)) {
            deleteSubtree(batch, NodePosition.ROOT, deleted, Set.copyOf(roots));
          }
        }
        batch.put(rootsKey, ByteString.copyFrom(roots).toByteArray());
        database.write(unsynced, batch);
      } catch (RocksDBException e) {
        throw new IOException(e);
      }
    }

    @Override
    public void deleteVersion(ByteString root) {
      deletedRoots.add(root);
    }

    @Override
    public synchronized void stageSubtree(Subtree subtree, boolean sharesRecords) {
      throw new UnsupportedOperationException("the comparison does not measure imports");
    }

    @Override
    public void discardStagedSubtrees() {}

    private void writeSubtree(WriteBatch batch, Subtree subtree, ByteString baseHash)
        throws IOException, RocksDBException {
      if (subtree.isEmpty() || subtree.getHash().equals(baseHash)) {
        return;
      }
      Subtree.Content content = subtree.readContent();
      ByteBuffer key = createKey(subtree.getPosition(), subtree.getHash());
      batch.put(key.array(), cacheGroup(key, content.getRecord()).getBytes());
      NodeRecord base =
          content.getRecord().getChildCount() == 0 || ObjectState.EMPTY.hasRoot(baseHash)
              ? null
              : readRecord(subtree.getPosition(), baseHash);
      for (int index = 0; index < content.getRecord().getChildCount(); index++) {
        int baseIndex = base == null ? -1 : base.findMatchingChild(content.getRecord(), index);
        writeSubtree(
            batch,
            content.getChild(index),
            baseIndex < 0 ? ByteString.EMPTY : base.getChildHash(baseIndex));
      }
    }

    private void deleteSubtree(
        WriteBatch batch, NodePosition position, ByteString hash, Set<ByteString> others)
        throws IOException, RocksDBException {
      NodeRecord group = readRecord(position, hash);
      List<NodeRecord> otherGroups = new ArrayList<>();
      for (ByteString other : others) {
        if (!ObjectState.EMPTY.hasRoot(other)) {
          otherGroups.add(readRecord(position, other));
        }
      }
      for (int index = 0; index < group.getChildCount(); index++) {
        List<ByteString> otherChildren = new ArrayList<>();
        for (NodeRecord other : otherGroups) {
          int otherIndex = other.findMatchingChild(group, index);
          if (otherIndex >= 0) {
            otherChildren.add(other.getChildHash(otherIndex));
          }
        }
        ByteString child = group.getChildHash(index);
        if (otherChildren.contains(child)) {
          continue;
        }
        if (group.isChildGroup(index)) {
          deleteSubtree(
              batch, group.getChildPosition(position, index), child, Set.copyOf(otherChildren));
        } else {
          batch.singleDelete(createKey(group.getChildPosition(position, index), child).array());
        }
      }
      ByteBuffer key = createKey(position, hash);
      batch.singleDelete(key.array());
      synchronized (groups) {
        groups.remove(key);
      }
    }

    private NodeRecord cacheGroup(ByteBuffer key, NodeRecord nodeRecord) {
      if (nodeRecord.getChildCount() > 0) {
        synchronized (groups) {
          groups.put(key, nodeRecord);
          if (groups.size() > maxGroupCount) {
            groups.pollFirstEntry();
          }
        }
      }
      return nodeRecord;
    }

    private ByteBuffer createKey(NodePosition position, ByteString hash) {
      ByteBuffer key = ByteBuffer.allocate(2 * Integer.BYTES + 1 + Digests.DIGEST_BYTES);
      hash.copyTo(
          key.put(rootsKey).putInt(position.getPathPrefix()).put((byte) position.getDepth()));
      return key.flip();
    }
  }
}
