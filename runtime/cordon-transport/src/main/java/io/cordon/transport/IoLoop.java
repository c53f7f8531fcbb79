package io.cordon.transport;

import io.cordon.protocol.runtime.HostScheduler;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One thread that polls sockets and runs tasks. An iteration reads every ready socket, runs timers
 * and tasks, and then flushes. Only {@link #getExecutor} and {@link #close} are thread-safe.
 */
public final class IoLoop implements AutoCloseable {
  private static final int KEEPALIVE_PROBES = 5;

  /** Only releases abandoned sockets; {@link AcknowledgementMonitor} covers those in use. */
  private static final int KEEPALIVE_IDLE_SECONDS = 600;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
  private static final int MAX_SOCKET_READS_PER_ITERATION = 4;
  private static final int MAX_ACCEPTS_PER_ITERATION = 64;
  private static final long DEFERRED_TIME_SLICE_NS = 1_000_000;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 256 << 10);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final boolean USE_EPOLL = Epoll.isAvailable();

  private final EventLoopGroup group;
  private final SingleThreadEventLoop executor;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final ThreadCpuClock cpuClock =
      new ThreadCpuClock(System::nanoTime, THREADS::getCurrentThreadCpuTime);
  private boolean deferredRunScheduled;
  private long keepAliveIntervalMs = KeepAliveMonitor.CHECK_INTERVAL_MS;

  public IoLoop(String threadName) {
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(threadName, /* daemon= */ true),
            USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    executor = (SingleThreadEventLoop) group.next();
  }

  public ScheduledExecutorService getExecutor() {
    return executor;
  }

  public void schedule(long delayMs, Runnable task) {
    executor.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  /**
   * Runs {@code task} after the events that are ready now. Tasks that keep deferring themselves
   * cannot starve sockets or timers.
   */
  public void defer(Runnable task) {
    deferredTasks.add(task);
    if (!deferredRunScheduled) {
      deferredRunScheduled = true;
      executor.execute(this::runDeferredTasks);
    }
  }

  /** Closes every socket and stops the thread. It waits, unless it is called on that thread. */
  @Override
  public void close() {
    var termination = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isCurrentThread()) {
      termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  long getKeepAliveIntervalMs() {
    return keepAliveIntervalMs;
  }

  /** For tests. Both ends of a connection need the same interval. */
  void setKeepAliveIntervalMs(long intervalMs) {
    keepAliveIntervalMs = intervalMs;
  }

  static long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Returns the CPU time of the loop's thread, which must be the caller. */
  long getCpuTimeUs() {
    return TimeUnit.NANOSECONDS.toMicros(cpuClock.getTimeNs());
  }

  /** Queues {@code task} from any thread, or discards it if the loop is closed. */
  void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // Closing the loop has closed every socket that the task could refer to.
    }
  }

  HostScheduler.Driver createSchedulerDriver() {
    return new HostScheduler.Driver() {
      @Override
      public long getMonotonicTimeMs() {
        return IoLoop.getMonotonicTimeMs();
      }

      @Override
      public long getCpuTimeUs() {
        return IoLoop.this.getCpuTimeUs();
      }

      @Override
      public void schedule(long delayMs, Runnable task) {
        IoLoop.this.schedule(delayMs, task);
      }

      @Override
      public void defer(Runnable task) {
        IoLoop.this.defer(task);
      }
    };
  }

  boolean isCurrentThread() {
    return executor.inEventLoop();
  }

  boolean isClosing() {
    return executor.isShuttingDown();
  }

  void executeAfterIteration(Runnable task) {
    if (!isClosing()) {
      executor.executeAfterEventLoopIteration(task);
    }
  }

  Bootstrap createBootstrap() {
    Bootstrap bootstrap = new Bootstrap().group(executor);
    if (USE_EPOLL) {
      // A bound source address must not reserve a source port for all destinations.
      return bootstrap
          .channel(EpollSocketChannel.class)
          .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    }
    return bootstrap.channel(NioSocketChannel.class);
  }

  ServerBootstrap createServerBootstrap() {
    // Netty's epoll transport otherwise accepts one socket an iteration. A busy loop has few
    // iterations, so a flood's dials would fill the kernel's queue, in which all others wait too.
    return new ServerBootstrap()
        .group(executor)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
        .channel(USE_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class);
  }

  static void configureSocket(SocketChannel socket) {
    socket.config().setTcpNoDelay(true).setKeepAlive(true).setWriteBufferWaterMark(WATER_MARK);
    socket
        .config()
        .setRecvByteBufAllocator(
            new DelayedAcknowledgements().maxMessagesPerRead(MAX_SOCKET_READS_PER_ITERATION));
    if (socket instanceof EpollSocketChannel epollSocket) {
      epollSocket
          .config()
          .setTcpKeepCnt(KEEPALIVE_PROBES)
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS);
    }
  }

  private void runDeferredTasks() {
    long deadlineNs = System.nanoTime() + DEFERRED_TIME_SLICE_NS;
    try {
      do {
        for (int count = deferredTasks.size(); count > 0; count--) {
          deferredTasks.remove().run();
        }
      } while (!deferredTasks.isEmpty() && System.nanoTime() - deadlineNs < 0);
    } finally {
      deferredRunScheduled = !deferredTasks.isEmpty();
      if (deferredRunScheduled) {
        executeAfterIteration(() -> executor.execute(this::runDeferredTasks));
      }
    }
  }
}
