package io.cordon.operations.feed;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.cordon.storage.Libc;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;

/** The pipe or socket that is this process's standard output. */
final class StandardOutputPipe implements PipeSink.Pipe {
  private static final int DESCRIPTOR = 1;
  private static final MethodHandle POLL =
      Libc.findFunction("poll", ADDRESS, JAVA_LONG, JAVA_INT).orElseThrow();
  private static final MethodHandle IOCTL =
      Libc.findFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS).orElseThrow();
  private static final MethodHandle GET_SOCKET_OPTION =
      Libc.findFunction("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS).orElseThrow();
  private static final long SIOCOUTQ = 0x5411;
  private static final int SOL_SOCKET = 1;
  private static final int SO_DOMAIN = 39;
  private static final int AF_UNIX = 1;

  /** Its {@code available} is FIONREAD, which Linux answers on both ends of a pipe. */
  private final FileInputStream unreadBytes = new FileInputStream(FileDescriptor.out);

  private final boolean isSocket;

  /** The send queue of a network socket omits what waits in the peer's kernel. */
  StandardOutputPipe(boolean isSocket) throws IOException {
    if (isSocket && readSocketDomain() != AF_UNIX) {
      throw new IllegalArgumentException(
          "--cursor needs a file, a pipe or a Unix socket as standard output, because a network socket does not show what its reader has taken");
    }
    this.isSocket = isSocket;
  }

  /** On a socket, FIONREAD would count the bytes of the other direction. */
  @Override
  public boolean isEmpty() throws IOException {
    return (isSocket ? measureSendQueue() : unreadBytes.available()) == 0;
  }

  @Override
  public boolean awaitClosure(int timeoutMs) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // A pollfd without events reports only POLLERR and POLLHUP.
      MemorySegment request = arena.allocateFrom(JAVA_INT, DESCRIPTOR, 0);
      return (int) POLL.invokeExact(request, 1L, timeoutMs) > 0;
    } catch (Throwable e) {
      throw new IOException("cannot poll standard output", e);
    }
  }

  private static int readSocketDomain() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment domain = arena.allocateFrom(JAVA_INT, -1);
      MemorySegment length = arena.allocateFrom(JAVA_INT, Integer.BYTES);
      int _ =
          (int) GET_SOCKET_OPTION.invokeExact(DESCRIPTOR, SOL_SOCKET, SO_DOMAIN, domain, length);
      return domain.get(JAVA_INT, 0);
    } catch (Throwable e) {
      throw new IOException("cannot read the socket type of standard output", e);
    }
  }

  private static int measureSendQueue() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      // A failed call leaves the value unchanged.
      MemorySegment byteCount = arena.allocateFrom(JAVA_INT, -1);
      int _ = (int) IOCTL.invokeExact(DESCRIPTOR, SIOCOUTQ, byteCount);
      return Objects.checkIndex(byteCount.get(JAVA_INT, 0), Integer.MAX_VALUE);
    } catch (Throwable e) {
      throw new IOException(
          "cannot read the send queue of standard output; use a pipe or a file", e);
    }
  }
}
