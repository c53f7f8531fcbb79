package io.cordon.manager.containment;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The initial state of the native stream of an {@code Inflater} or {@code Deflater}. The JDK cannot
 * copy a stream, so this class repeats the native calls that produce that state.
 */
final class ZlibStream {
  private final Object owner;
  private final Class<?> type;
  private final Object reference;

  /** Is 0 after {@code end()}. */
  private final VarHandle addressField;

  /** Each takes the address. */
  private final List<MethodHandle> nativeCalls = new ArrayList<>();

  /** No native call reproduces a stream that is in the middle of its data. */
  private final boolean isPartial;

  private boolean isChanged;

  /** {@code dictionaries} are those that {@code owner} has got since its last reset. */
  ZlibStream(Object owner, List<byte[]> dictionaries) throws ReflectiveOperationException {
    this.owner = owner;
    type = owner instanceof Inflater ? Inflater.class : Deflater.class;
    Class<?> referenceType = type.getDeclaredField("zsRef").getType();
    reference = readField("zsRef", referenceType);
    addressField = JdkInternals.findVarHandle(referenceType, "address", long.class);
    boolean isFinished = (boolean) readField("finished", boolean.class);
    isPartial =
        !isFinished
            && ((long) readField("bytesRead", long.class) > 0
                || (long) readField("bytesWritten", long.class) > 0);
    MethodHandle reset = findStaticMethod("reset");
    nativeCalls.add(reset);
    if (owner instanceof Deflater) {
      // A reset retains the level and strategy. Setting them can write the stream's header.
      nativeCalls.addAll(List.of(bindDeflaterParameters(), reset));
    }
    for (byte[] dictionary : isFinished ? List.<byte[]>of() : dictionaries) {
      nativeCalls.add(
          MethodHandles.insertArguments(
              findStaticMethod("setDictionary", byte[].class, int.class, int.class),
              1,
              dictionary,
              0,
              dictionary.length));
    }
    isChanged = !isPartial;
  }

  void recordChange(Object changedOwner) {
    // A jar's subclass can override equals.
    @SuppressWarnings("ReferenceEquality")
    boolean isOwner = changedOwner == owner;
    isChanged |= isOwner;
  }

  /** Returns false if the stream has been freed, or was partial and has changed. */
  boolean restoreStream() {
    long address = (long) addressField.get(reference);
    if (address == 0 || (isChanged && isPartial)) {
      return false;
    }
    try {
      for (int index = 0; isChanged && index < nativeCalls.size(); index++) {
        nativeCalls.get(index).invokeExact(address);
      }
    } catch (Throwable e) {
      throw new InternalError("cannot restore the stream of " + type, e);
    }
    isChanged = false;
    return true;
  }

  /** Returns a compression of no input, whose last argument sets the level and the strategy. */
  private MethodHandle bindDeflaterParameters() throws ReflectiveOperationException {
    int parameters =
        1 | (int) readField("strategy", int.class) << 1 | (int) readField("level", int.class) << 3;
    List<Class<?>> rangeTypes = List.of(byte[].class, int.class, int.class);
    MethodHandle deflate =
        JdkInternals.LOOKUP.findVirtual(
            Deflater.class,
            "deflateBytesBytes",
            methodType(long.class, long.class)
                .appendParameterTypes(rangeTypes)
                .appendParameterTypes(rangeTypes)
                .appendParameterTypes(int.class, int.class));
    byte[] buffer = new byte[64];
    return MethodHandles.dropReturn(
        MethodHandles.insertArguments(
            deflate.bindTo(owner),
            1,
            buffer,
            0,
            0,
            buffer,
            0,
            buffer.length,
            Deflater.NO_FLUSH,
            parameters));
  }

  private MethodHandle findStaticMethod(String name, Class<?>... furtherTypes)
      throws ReflectiveOperationException {
    return JdkInternals.LOOKUP.findStatic(
        type, name, methodType(void.class, long.class, furtherTypes));
  }

  private Object readField(String name, Class<?> fieldType) {
    return JdkInternals.findVarHandle(type, name, fieldType).get(owner);
  }
}
