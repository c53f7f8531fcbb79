package io.cordon.manager;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.manager.status.StatusPage;
import io.cordon.node.ClusterOverview;
import io.cordon.node.Node;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.storage.DataDirectory;
import io.cordon.storage.DetachedStoreException;
import io.cordon.transport.HostTransport;
import io.cordon.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import sun.misc.Signal;

/** One running manager: the sockets, stores and threads around a host's {@link EventHandler}. */
public final class Manager implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Manager.class);

  /** The systemd unit does not restart a manager that exits with this status. */
  private static final int EXIT_HISTORY_CONFLICT = 3;

  private final HostDirectory directory;
  private final IoLoop ioLoop = new IoLoop("cordon-loop");
  private final EventLoop loop = new EventLoop(ioLoop);
  private final WorkerPool workers =
      new WorkerPool(loop, Runtime.getRuntime().availableProcessors());
  private final WorkerPool diskWorkers =
      new WorkerPool(loop, "cordon-disk-", /* processorCount= */ 1);
  private final MetricRegistry metrics = new MetricRegistry();
  private @Nullable DataDirectory data;
  private @Nullable MonitoringServer monitoring;
  private @Nullable EventHandler handler;

  private Manager(HostDirectory directory) {
    this.directory = directory;
  }

  /** Runs the production logic as this process's main job; see the overload. */
  public static void runManager(HostDirectory directory, boolean resumeAfterStateLoss)
      throws IOException {
    runManager(
        directory,
        (context, services) -> {
          Node node = new Node(context, services, directory.getInitialStates());
          if (resumeAfterStateLoss) {
            node.permitResumeAfterStateLoss();
          }
          return node;
        });
  }

  /**
   * Runs a manager until SIGTERM or SIGINT, then flushes its stores and returns. If an event
   * throws, the process halts with status 1 at once: its state cannot be trusted, and a restart
   * recovers.
   *
   * @throws IOException if the manager cannot start
   */
  public static void runManager(HostDirectory directory, HandlerFactory factory)
      throws IOException {
    StandardError.installBuffer();
    LogConfigurator.enableManagerLogging();
    BackgroundPriority.lowerPriority();
    try (Manager manager = new Manager(directory)) {
      CollectionTrigger.startThread();
      HeapMonitor.startThread(manager.loop);
      Thread.setDefaultUncaughtExceptionHandler((_, cause) -> manager.loop.reportCrash(cause));
      // Unlike a shutdown hook, a handler lets the process exit with status 0.
      for (String name : List.of("TERM", "INT")) {
        Signal.handle(new Signal(name), _ -> manager.loop.stopEvents());
      }
      manager.startHost(factory);
      if (!manager.getTermination().isDone()) {
        SystemdNotifier.notifyReady();
        WarmUpThread.startThread(directory.getCluster(), directory.getConfig().host());
      }
      haltOnCrash(manager.loop);
    }
    LOG.info("manager stopped");
  }

  /** Returns only if events stop normally. Waiting and logging can fail for lack of memory. */
  static void haltOnCrash(EventLoop loop) {
    ProcessHalt halt = new ProcessHalt();
    int exitStatus = 1;
    try {
      Throwable cause = loop.awaitCrash();
      if (cause == null) {
        exitStatus = 0;
      } else if (cause instanceof HistoryConflictException) {
        exitStatus = EXIT_HISTORY_CONFLICT;
        LOG.atError()
            .addKeyValue("reason", cause.getMessage())
            .addKeyValue(
                "action",
                "keep the data directory, and see Conflicting histories in docs/runbook.md")
            .log("manager halted: conflicting histories");
      } else if (cause instanceof DetachedStoreException) {
        LOG.atError()
            .addKeyValue("reason", cause.getMessage())
            .log("manager halted: the data directory is detached");
      } else {
        LOG.error("manager crashed", cause);
        if (cause instanceof OutOfMemoryError) {
          halt.reportOutOfMemory();
        }
      }
    } catch (OutOfMemoryError _) {
      halt.reportOutOfMemory();
    } catch (InterruptedException e) {
      LOG.error("manager crashed", e);
    } finally {
      if (exitStatus != 0) {
        halt.haltProcess(exitStatus);
      }
    }
  }

  /** Starts a manager inside the calling process. It returns after the handler's first event. */
  public static Manager startManager(HostDirectory directory, HandlerFactory factory)
      throws IOException {
    Manager manager = new Manager(directory);
    try {
      manager.startHost(factory);
      return manager;
    } catch (IOException | RuntimeException e) {
      manager.close();
      throw e;
    }
  }

  /** Completes when the manager is closed, or exceptionally with the exception that crashed it. */
  public CompletableFuture<Void> getTermination() {
    return loop.getTermination().copy();
  }

  @Override
  public void close() throws IOException {
    loop.stopEvents();
    if (monitoring != null) {
      monitoring.close();
    }
    ioLoop.close();
    workers.close();
    diskWorkers.close();
    // The next owner of the directory must be its only writer.
    diskWorkers.awaitTermination();
    if (data != null) {
      data.close();
    }
  }

  /** The stores open last, so a start that fails for another reason leaves them untouched. */
  private void startHost(HandlerFactory factory) throws IOException {
    ManagerConfig config = directory.getConfig();
    EpochRecorder epochRecorder =
        new EpochRecorder(directory.getServiceDirectory().resolveSibling("epochs"));
    ClusterIdentity cluster = epochRecorder.loadEpochs(directory.getCluster());
    ServiceResolver services = loadServices(cluster);
    data = DataDirectory.lockDirectory(config.dataDirectory());
    ClockSynchronization clock = new ClockSynchronization(config.dataDirectory());
    if (!clock.waitForClock(getTermination())) {
      return;
    }
    ListenAddresses addresses = ListenAddresses.resolveAddresses(config.listenAddress());
    HostTransport.Options options =
        new HostTransport.Options(
            config.host(),
            config.domain(),
            directory.getSigner(),
            new InetSocketAddress(addresses.peerAddress(), config.port()),
            config.maxClientConnections());
    HostTransport transport =
        new HostTransport(ioLoop, cluster, options, metrics, new Dispatcher());
    if (config.httpPort() != 0) {
      monitoring =
          new MonitoringServer(
              new InetSocketAddress(addresses.httpAddress(), config.httpPort()),
              loop,
              () -> getHandler().getStatus().getNotReadyReason(),
              metrics,
              new StatusPage(cluster.getGenesis().getName(), config.hostName()),
              this::refreshOverview,
              () ->
                  getHandler() instanceof Node node
                      ? node.getActivityExchange().getLocalReport()
                      : ByteString.EMPTY);
    }
    registerSignatureCounters(cluster);
    String owner =
        "host " + config.host() + " of cluster " + Digests.formatHex(cluster.getClusterId());
    DataDirectory.Stores stores = data.openStores(owner, loop, metrics);
    clock.startRecording(getTermination());
    DiskSpaceMonitor diskSpace = new DiskSpaceMonitor(config.dataDirectory(), stores.states());
    ChangeDisk changes = config.createChangeDisk();
    Environment environment =
        new SystemEnvironment(
            loop, workers, diskWorkers, transport, stores, diskSpace, changes, metrics);
    HostContext context =
        new HostContext(
            cluster, config.host(), config.domain(), directory.getSigner(), environment);
    CompletableFuture<Void> started = new CompletableFuture<>();
    loop.execute(
        () -> {
          handler = factory.createHandler(context, services);
          handler.start();
          requireNonNull(data).acknowledgeLoss();
          transport.startAccepting();
          LoopMonitor.startMonitoring(environment, workers);
          diskSpace.startSampling(environment);
          registerResourceGauges(environment);
          if (handler instanceof Node node) {
            epochRecorder.startRecording(environment, node::getEpochChain);
          }
          onStarted(stores.log().getOrigin());
          started.complete(null);
        });
    CompletableFuture.anyOf(started, loop.getTermination()).exceptionally(_ -> null).join();
  }

  private ServiceResolver loadServices(ClusterIdentity cluster) throws IOException {
    ServiceResolver services =
        new ServiceCatalog(directory.getServiceDirectory(), () -> !loop.isCurrentThread());
    if (services.findService(cluster.getGenesis().getService()).isEmpty()) {
      LOG.atWarn()
          .addKeyValue("service", cluster.getGenesis().getService().getName())
          .log("the genesis service is not installed");
    }
    return services;
  }

  private void registerSignatureCounters(ClusterIdentity cluster) {
    metrics.registerCounter(
        "signature_verifications", "Ed25519 signatures verified.", cluster::getVerificationCount);
    metrics.registerCounter(
        "sanction_signature_verifications",
        "Signatures verified for disputes, evidence and epoch changes.",
        cluster::getSanctionVerificationCount);
  }

  private void registerResourceGauges(Environment environment) {
    metrics.registerGauge(
        "disk_used_percent",
        "How full the data directory's file system is.",
        environment::getDiskUsedPercent);
    metrics.registerGauge(
        "heap_used_percent",
        "How full the heap is after a collection.",
        environment::getHeapUsedPercent);
  }

  private void onStarted(Storage.Origin origin) {
    if (monitoring != null) {
      monitoring.markStarted();
    }
    ManagerConfig config = directory.getConfig();
    LOG.atInfo()
        .addKeyValue("host", config.hostName())
        .addKeyValue("address", config.listenAddress())
        .addKeyValue("port", config.port())
        .addKeyValue("storage", origin)
        .log("manager started");
  }

  private EventHandler getHandler() {
    return requireNonNull(handler);
  }

  private final class Dispatcher implements HostTransport.Receiver {
    @Override
    public TrafficClass classifyTraffic(int host, Channel channel) {
      return getHandler().classifyTraffic(host, channel);
    }

    @Override
    public boolean isNeededPeer(int host) {
      return getHandler().isNeededPeer(host);
    }

    @Override
    public void onPeerMessage(int host, Channel channel, ByteString message) {
      loop.runEvent(() -> getHandler().onPeerMessage(host, channel, message));
    }

    @Override
    public void onPeerDisconnected(int host) {
      loop.runEvent(() -> getHandler().onPeerDisconnected(host));
    }

    @Override
    public void onClientMessage(ClientConnection connection, ByteString message) {
      loop.runEvent(() -> getHandler().onClientMessage(connection, message));
    }
  }

  /** The other hosts' reports arrive in time for the page's next refresh. */
  private Optional<ClusterOverview> refreshOverview() {
    if (!(getHandler() instanceof Node node)) {
      return Optional.empty();
    }
    node.getActivityExchange().refreshReports();
    return Optional.of(node.createOverview());
  }
}
