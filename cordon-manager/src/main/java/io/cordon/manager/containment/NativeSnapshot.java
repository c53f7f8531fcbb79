package io.cordon.manager.containment;

import static java.lang.invoke.MethodType.methodType;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The native memory that the objects of a {@link HeapSnapshot} own: the bytes of direct buffers,
 * and zlib's streams. The JDK cannot copy a stream, so each call starts with a reset one.
 */
final class NativeSnapshot {
  private record BufferValue(ByteBuffer view, byte[] copy) {}

  /** {@code addressField} is 0 after {@code end()}. */
  private record ZlibStream(Object reference, VarHandle addressField, MethodHandle resetMethod) {
    /** Returns false if the stream has been freed. */
    boolean resetStream() {
      long address = (long) addressField.get(reference);
      if (address == 0) {
        return false;
      }
      try {
        resetMethod.invokeExact(address);
      } catch (Throwable e) {
        throw new InternalError("cannot reset the stream of " + reference.getClass(), e);
      }
      return true;
    }
  }

  private final List<BufferValue> bufferValues = new ArrayList<>();
  private final List<ZlibStream> streams = new ArrayList<>();

  /** Returns the number of heap bytes that the copy of {@code object}'s native memory takes. */
  int recordObject(Object object) throws ReflectiveOperationException {
    if (object instanceof Inflater) {
      recordStream(object, Inflater.class);
    } else if (object instanceof Deflater) {
      recordStream(object, Deflater.class);
    } else if (object instanceof ByteBuffer buffer && ownsNativeMemory(buffer)) {
      ByteBuffer view = buffer.duplicate().clear();
      byte[] copy = new byte[view.capacity()];
      view.get(0, copy);
      bufferValues.add(new BufferValue(view, copy));
      return copy.length;
    }
    return 0;
  }

  /** Returns false if a call has freed a recorded stream. */
  boolean restoreMemory() {
    for (BufferValue saved : bufferValues) {
      saved.view().put(0, saved.copy());
    }
    return streams.stream().allMatch(ZlibStream::resetStream);
  }

  private void recordStream(Object object, Class<?> owner) throws ReflectiveOperationException {
    Class<?> referenceType = owner.getDeclaredField("zsRef").getType();
    ZlibStream stream =
        new ZlibStream(
            JdkInternals.findVarHandle(owner, "zsRef", referenceType).get(object),
            JdkInternals.findVarHandle(referenceType, "address", long.class),
            JdkInternals.LOOKUP.findStatic(owner, "reset", methodType(void.class, long.class)));
    if (stream.resetStream()) {
      streams.add(stream);
    }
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
