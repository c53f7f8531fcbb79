package io.cordon.index;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * Gives the PostgreSQL driver sockets whose read timeout also limits each write. Aborting the
 * connection would not do, because a TLS socket closes only after its blocked write.
 */
public final class WriteTimeoutSocketFactory extends SocketFactory {
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("database-write-timeout").daemon().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private static final class TimedSocket extends Socket {
    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          writeWithTimeout(out, bytes, offset, length);
        }
      };
    }

    private void writeWithTimeout(OutputStream output, byte[] bytes, int offset, int length)
        throws IOException {
      int timeoutMs = getSoTimeout();
      if (timeoutMs == 0) {
        output.write(bytes, offset, length);
        return;
      }
      Future<?> closure =
          TIMER.schedule(
              () -> {
                close();
                return true;
              },
              timeoutMs,
              TimeUnit.MILLISECONDS);
      try {
        output.write(bytes, offset, length);
      } catch (IOException e) {
        throw isClosed()
            ? new SocketTimeoutException("the server has read nothing for " + timeoutMs + " ms")
            : e;
      } finally {
        closure.cancel(/* mayInterruptIfRunning= */ false);
      }
    }
  }

  @Override
  public Socket createSocket() {
    return new TimedSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupportedException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupportedException();
  }

  private static UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
