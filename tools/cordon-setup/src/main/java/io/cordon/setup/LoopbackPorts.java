package io.cordon.setup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports for a local cluster. */
public final class LoopbackPorts {
  // Below Linux's ephemeral range, so that an outgoing connection cannot take one later.
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;
  private static final int MAX_ATTEMPTS = 50;

  private LoopbackPorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findFreeRange(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(LoopbackPorts::isFree)) {
        return basePort;
      }
    }
    throw new IOException("no range of " + portCount + " free ports found; use --base-port");
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
