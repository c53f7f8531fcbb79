package io.cordon.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Opens one TCP connection by staggered attempts, in the manner of Happy Eyeballs. The attempts use
 * a host's addresses in turn, and an earlier one stays open, because the first packet to a new peer
 * can take seconds. The first connection wins.
 */
final class ConnectAttempts {
  /** Below the kernel's first SYN retransmission (1 s), so a healed partition is noticed sooner. */
  private static final long ATTEMPT_INTERVAL_MS = 800;

  /** The attempts that follow the first one to the last address, so each address gets 4.8 s. */
  private static final int REPEATED_ATTEMPTS = 5;

  private final IoLoop loop;
  private final List<InetAddress> addresses;
  private final Function<InetAddress, ChannelFuture> connector;
  private final Consumer<SocketChannel> successCallback;
  private final Consumer<String> failureCallback;
  private final List<ChannelFuture> openAttempts = new ArrayList<>();
  private int attemptCount;
  private boolean finished;

  /** Exactly one of the callbacks runs, on the event loop, unless {@link #tryCancel} succeeds. */
  ConnectAttempts(
      IoLoop loop,
      List<InetAddress> addresses,
      Function<InetAddress, ChannelFuture> connector,
      Consumer<SocketChannel> successCallback,
      Consumer<String> failureCallback) {
    this.loop = loop;
    this.addresses = addresses;
    this.connector = connector;
    this.successCallback = successCallback;
    this.failureCallback = failureCallback;
  }

  void startAttempt() {
    if (attemptCount == addresses.size() + REPEATED_ATTEMPTS) {
      closeAttempts();
      failureCallback.accept(
          "no TCP connection to %s after %d attempts".formatted(addresses, attemptCount));
      return;
    }
    ChannelFuture attempt = connector.apply(addresses.get(attemptCount % addresses.size()));
    int startedCount = ++attemptCount;
    openAttempts.add(attempt);
    // If no socket could be created, the listener runs on another thread.
    attempt.addListener(_ -> loop.execute(() -> onCompletion(attempt)));
    loop.schedule(
        ATTEMPT_INTERVAL_MS,
        () -> {
          if (!finished && attemptCount == startedCount) {
            startAttempt();
          }
        });
  }

  /** Returns false if the attempts have already ended. */
  boolean tryCancel() {
    if (finished) {
      return false;
    }
    closeAttempts();
    return true;
  }

  private void onCompletion(ChannelFuture attempt) {
    if (finished || loop.isClosing()) {
      return;
    }
    openAttempts.remove(attempt);
    if (attempt.channel().isActive()) {
      closeAttempts();
      successCallback.accept((SocketChannel) attempt.channel());
    } else if (attemptCount < addresses.size()) {
      startAttempt();
    } else if (openAttempts.isEmpty() || addresses.size() == 1) {
      closeAttempts();
      failureCallback.accept(
          attempt.isSuccess() ? "the peer closed the connection" : attempt.cause().toString());
    }
  }

  private void closeAttempts() {
    finished = true;
    for (ChannelFuture attempt : openAttempts) {
      if (attempt.channel().isRegistered()) {
        attempt.channel().close();
      }
    }
  }
}
