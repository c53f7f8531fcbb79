package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.ZlibHooks;
import java.lang.foreign.MemorySegment;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * The native memory that the objects of a {@link HeapSnapshot} own: the bytes of direct buffers,
 * and zlib's streams. It must be the listener of the instance's initializers and calls.
 */
final class NativeSnapshot implements ZlibHooks.Listener {
  private record BufferValue(ByteBuffer view, byte[] copy) {}

  private final List<BufferValue> bufferValues = new ArrayList<>();
  private final List<ZlibStream> streams = new ArrayList<>();
  private final IdentityHashMap<Object, List<byte[]>> dictionariesByStream =
      new IdentityHashMap<>();
  private boolean isRecording = true;

  @Override
  public void handleChange(Object stream) {
    for (ZlibStream recorded : streams) {
      recorded.recordChange(stream);
    }
  }

  @Override
  public void handleDictionary(Object stream, @Nullable ByteBuffer dictionary) {
    if (dictionary == null) {
      dictionariesByStream.remove(stream);
    } else if (isRecording) {
      byte[] copy = new byte[dictionary.remaining()];
      dictionary.get(dictionary.position(), copy);
      dictionariesByStream.computeIfAbsent(stream, _ -> new ArrayList<>()).add(copy);
    }
  }

  /** Follows the last call of {@link #recordObject}. */
  void finishRecording() {
    isRecording = false;
    dictionariesByStream.clear();
  }

  /** Returns the number of heap bytes that the copy of {@code object}'s native memory takes. */
  int recordObject(Object object) throws ReflectiveOperationException {
    if (object instanceof Inflater || object instanceof Deflater) {
      List<byte[]> dictionaries = dictionariesByStream.getOrDefault(object, List.of());
      ZlibStream stream = new ZlibStream(object, dictionaries);
      if (stream.restoreStream()) {
        streams.add(stream);
        return dictionaries.stream().mapToInt(dictionary -> dictionary.length).sum();
      }
    } else if (object instanceof ByteBuffer buffer && ownsNativeMemory(buffer)) {
      ByteBuffer view = buffer.duplicate().clear();
      byte[] copy = new byte[view.capacity()];
      view.get(0, copy);
      bufferValues.add(new BufferValue(view, copy));
      return copy.length;
    }
    return 0;
  }

  /** Returns false if a call has freed a recorded stream, or changed a partial one. */
  boolean restoreMemory() {
    for (BufferValue saved : bufferValues) {
      saved.view().put(0, saved.copy());
    }
    return streams.stream().allMatch(ZlibStream::restoreStream);
  }

  /** A view refers to the buffer that owns its memory, or to a segment, which can be closed. */
  private static boolean ownsNativeMemory(ByteBuffer buffer) {
    return buffer.isDirect()
        && !buffer.isReadOnly()
        && JdkInternals.findVarHandle(buffer.getClass(), "att", Object.class).get(buffer) == null
        && JdkInternals.findVarHandle(Buffer.class, "segment", MemorySegment.class).get(buffer)
            == null;
  }
}
