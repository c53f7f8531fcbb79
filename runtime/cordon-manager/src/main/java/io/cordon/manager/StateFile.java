package io.cordon.manager;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.execution.ChunkReader;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ObjectSummary;
import io.cordon.execution.ShardStateWriter;
import io.cordon.execution.StateAssembler;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.storage.PageCache;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** One object's or shard's complete state in a file. docs/state-format.md defines the format. */
public final class StateFile {
  private static final byte[] MAGIC = "CRDNSTAT".getBytes(US_ASCII);
  private static final int FORMAT_VERSION = 1;

  /** Receives the verified chunks of a state, in order. */
  public interface ChunkConsumer {
    void addChunk(StateChunk chunk) throws IOException;
  }

  private StateFile() {}

  public static Path getPath(Path directory, int object) {
    return directory.resolve("object-" + object + ".state");
  }

  /** Returns the file from which a host reads the initial or restored state of {@code shard}. */
  public static Path getShardPath(Path directory, int shard, boolean hasObjectDirectories) {
    return hasObjectDirectories
        ? directory.resolve("shard-" + shard + ".state")
        : getPath(directory, shard);
  }

  /** Returns the summary of the object's state in {@code file}, from its first chunk. */
  public static ObjectSummary readSummary(Path file, ByteString expectedRoot) throws IOException {
    try {
      ObjectState state =
          StateChunk.verifyChunk(expectedRoot, 0, createReader(file).readNextChunk())
              .getPartialState();
      if (state.hasDirectory()) {
        throw new InvalidMessageException("has the state of a shard, expected one object's");
      }
      return ObjectSummary.summarizeState(state);
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(file, String.valueOf(e.getMessage()));
    }
  }

  /** As {@link #writeState}, for the state that the new {@code writer} produces. */
  public static void writeShardState(Path file, ShardStateWriter writer) throws IOException {
    DurableFiles.replacePrivateFile(
        file, stream -> copyChunks(stream, writer.getChunkCount(), writer));
  }

  /** Replaces {@code file} atomically and durably, and creates its directory if necessary. */
  public static void writeState(Path file, ObjectState state) throws IOException {
    DurableFiles.replacePrivateFile(
        file, stream -> writeChunks(stream, state.getChunkCount(), state::exportChunk));
  }

  /** Writes a file's content, and requests the encoded chunks in order. */
  public static void writeChunks(
      OutputStream stream, int chunkCount, IntFunction<ByteString> chunks) throws IOException {
    AtomicInteger nextIndex = new AtomicInteger();
    copyChunks(stream, chunkCount, () -> chunks.apply(nextIndex.getAndIncrement()));
  }

  private static void copyChunks(OutputStream stream, int chunkCount, ChunkReader chunks)
      throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.write(MAGIC);
    output.writeInt(FORMAT_VERSION);
    for (int index = 0; index < chunkCount; index++) {
      ByteString chunk = chunks.readNextChunk();
      output.writeInt(chunk.size());
      chunk.writeTo(output);
    }
  }

  /**
   * Reads an untrusted file, and verifies each chunk before it reads the next.
   *
   * @throws InvalidFileException unless the file holds exactly the state with {@code expectedRoot}
   */
  public static ObjectState readState(Path file, ByteString expectedRoot) throws IOException {
    StateAssembler assembler = new StateAssembler(expectedRoot);
    readChunks(Files.newInputStream(file), file, expectedRoot, assembler::addChunk);
    return assembler.buildState();
  }

  /** As {@link #readState}, from the content of {@code file}. It closes {@code stream}. */
  public static void readChunks(
      InputStream stream, Path file, ByteString expectedRoot, ChunkConsumer consumer)
      throws IOException {
    try (DataInputStream input = new DataInputStream(new BufferedInputStream(stream))) {
      readHeader(input);
      for (int index = 0, chunkCount = 1; index < chunkCount; index++) {
        StateChunk chunk = StateChunk.verifyChunk(expectedRoot, index, readChunk(input));
        chunkCount = chunk.getChunkCount();
        consumer.addChunk(chunk);
      }
      if (input.read() >= 0) {
        throw new InvalidMessageException("has bytes after its last chunk");
      }
    } catch (EOFException e) {
      throw new InvalidFileException(file, "is truncated");
    } catch (InvalidMessageException e) {
      throw new InvalidFileException(file, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns a reader that opens {@code file} for each chunk, and so needs no closing. It evicts
   * what it has read from the kernel's cache, where that would displace the imported pages.
   */
  public static ChunkReader createReader(Path file) {
    return new ChunkReader() {
      private long offset;

      @Override
      public ByteString readNextChunk() throws IOException {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
          // Reading the evicted header again would start the kernel's readahead there.
          if (offset == 0) {
            readHeader(input);
            offset = MAGIC.length + Integer.BYTES;
          } else {
            input.skipNBytes(offset);
          }
          ByteString chunk = readChunk(input);
          offset += Integer.BYTES + chunk.size();
          PageCache.evictPages(file, offset);
          return chunk;
        } catch (EOFException e) {
          throw new InvalidFileException(file, "is truncated");
        } catch (InvalidMessageException e) {
          throw new InvalidFileException(file, String.valueOf(e.getMessage()));
        }
      }
    };
  }

  private static void readHeader(DataInputStream input)
      throws IOException, InvalidMessageException {
    if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
      throw new InvalidMessageException("is not a state file");
    }
    int version = input.readInt();
    if (version != FORMAT_VERSION) {
      throw new InvalidMessageException(
          "has format version %d, expected %d", version, FORMAT_VERSION);
    }
  }

  private static ByteString readChunk(DataInputStream input)
      throws IOException, InvalidMessageException {
    int length = input.readInt();
    if (length < 0 || length > StateChunk.MAX_ENCODED_BYTES) {
      throw new InvalidMessageException(
          "chunk length is %d, expected 0 to %d", length, StateChunk.MAX_ENCODED_BYTES);
    }
    byte[] chunk = new byte[length];
    input.readFully(chunk);
    return UnsafeByteOperations.unsafeWrap(chunk);
  }
}
