package io.cordon.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Links the system calls that the JDK does not offer. */
public final class Libc {
  private Libc() {}

  /** Returns the function {@code name}, whose result is an int, if the C library has it. */
  @SuppressWarnings("restricted")
  public static Optional<MethodHandle> findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(
            address -> linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, parameters)));
  }
}
