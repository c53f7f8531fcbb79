package io.cordon.testkit.scenario;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.TextFormat;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.report.AppliedFault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a fault schedule, in order, on one thread. */
final class FaultInjector {
  private record Event(double atMs, Fault fault, boolean isEnd) {}

  private static final long DEFAULT_DISK_BYTES = 1L << 30;

  private final ClusterProcesses cluster;
  private final List<Fault> faults;
  private final @Nullable PacketFilter filter;
  private final Path oldDiskDirectory;
  private final Consumer<String> progress;
  private final List<AppliedFault> applied = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long maxImpairedDomainCount;
  private long lastEventNs;
  private long diskBytes;
  private Iterable<LocalHost> mountedHosts = List.of();

  FaultInjector(
      ClusterProcesses cluster,
      List<Fault> faults,
      @Nullable PacketFilter filter,
      Path oldDiskDirectory,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.faults = faults;
    this.filter = filter;
    this.oldDiskDirectory = oldDiskDirectory;
    this.progress = progress;
  }

  /**
   * Gives every host a file system of {@code diskMib}, or if that is 0, each target of {@code
   * fill_disk} one of the default size. Call it before the hosts start.
   */
  void prepareDisks(int diskMib) throws IOException, InterruptedException {
    diskBytes = diskMib > 0 ? (long) diskMib << 20 : DEFAULT_DISK_BYTES;
    mountedHosts =
        diskMib > 0
            ? cluster.getHosts()
            : listTargets(fault -> fault.action() == Fault.Action.FILL_DISK);
    for (LocalHost host : mountedHosts) {
      MemoryDisks.mountDisk(host.getDataDirectory(), diskBytes);
    }
  }

  void releaseDisks() throws IOException, InterruptedException {
    for (LocalHost host : mountedHosts) {
      MemoryDisks.unmountDisk(host.getDataDirectory());
    }
  }

  /** Installs the behaviors of each host's first compromise. Call it before the hosts start. */
  void installAdversaries() {
    for (Fault fault : faults.reversed()) {
      if (fault.action() == Fault.Action.COMPROMISE) {
        getTargets(fault).forEach(host -> host.installedBehaviors = fault.behaviors());
      }
    }
  }

  /**
   * Copies, at one instant, the disks that restarts need. A stopped process's files are a crash
   * image.
   */
  void copyOldDisks() throws IOException, InterruptedException {
    List<LocalHost> hosts =
        Stream.concat(
                listTargets(fault -> fault.disk() == Fault.Disk.OLD).stream(),
                listTargets(fault -> fault.disk() == Fault.Disk.FOREIGN).stream()
                    .map(this::getNextHost))
            .distinct()
            .toList();
    if (hosts.isEmpty()) {
      return;
    }
    cluster.signalHosts("STOP", hosts);
    for (LocalHost host : hosts) {
      DataDirectories.copyTree(host.getDataDirectory(), oldDiskDirectory.resolve(host.getName()));
    }
    cluster.signalHosts("CONT", hosts);
  }

  /** Returns when the last fault has been applied and the last pause has ended. */
  void runSchedule(long startNs) throws IOException, InterruptedException {
    List<Event> events = new ArrayList<>();
    for (Fault fault : faults) {
      events.add(new Event(fault.atMs(), fault, false));
      if (fault.action().hasDuration()) {
        events.add(new Event(fault.atMs() + (double) fault.durationMs(), fault, true));
      }
    }
    events.sort(Comparator.comparingDouble(Event::atMs));
    for (Event event : events) {
      long scheduledNs = HistoryClock.addMillis(startNs, event.atMs());
      HistoryClock.sleepUntil(scheduledNs);
      lastEventNs = HistoryClock.getTimeNs();
      if (event.isEnd()) {
        endFault(event.fault(), scheduledNs);
      } else {
        applied.add(new AppliedFault(event.fault(), lastEventNs));
        applyFault(event.fault(), startNs);
        maxImpairedDomainCount = Math.max(maxImpairedDomainCount, countImpairedDomains());
        progress.accept(describeFault(event.fault()));
      }
    }
  }

  List<Fault> getSchedule() {
    return faults;
  }

  List<AppliedFault> getAppliedFaults() {
    return applied;
  }

  /** Returns 0 if there was no fault. */
  long getLastEventNs() {
    return lastEventNs;
  }

  long getMaxImpairedDomainCount() {
    return maxImpairedDomainCount;
  }

  /** Counts the domains that have a host that is unreachable or compromised. */
  long countImpairedDomains() {
    return cluster.getHosts().stream()
        .filter(host -> !host.isHealthy())
        .map(host -> host.endpoint.getDomain())
        .distinct()
        .count();
  }

  private void applyFault(Fault fault, long startNs) throws IOException, InterruptedException {
    List<LocalHost> targets = getTargets(fault);
    List<String> addresses = targets.stream().map(host -> host.endpoint.getAddress()).toList();
    switch (fault.action()) {
      case KILL -> cluster.killHosts(targets);
      case RESTART -> {
        cluster.killHosts(targets);
        for (LocalHost host : targets) {
          replaceDisk(host, fault.disk());
        }
        if (fault.disk() == Fault.Disk.FOREIGN) {
          cluster.checkStartIsRefused(targets);
        } else {
          cluster.startHosts(targets);
        }
      }
      case PAUSE -> {
        long endNs = HistoryClock.addMillis(startNs, fault.atMs() + (double) fault.durationMs());
        targets.forEach(host -> host.pausedUntilNs = Math.max(host.pausedUntilNs, endNs));
        cluster.signalHosts("STOP", targets);
      }
      case PARTITION -> {
        targets.forEach(host -> host.partitioned = true);
        requireNonNull(filter).partitionAddresses(addresses, fault.oneWay());
      }
      case HEAL -> {
        targets.forEach(host -> host.partitioned = false);
        if (filter != null) {
          filter.unblockAddresses(addresses);
        }
      }
      case COMPROMISE -> cluster.compromiseHosts(targets, fault.behaviors());
      case FILL_DISK -> {
        for (LocalHost host : targets) {
          MemoryDisks.fillDisk(host.getDataDirectory());
          host.diskFull = true;
        }
      }
      case SPLIT -> {} // ShardSplitter submits it, so that waiting for the log delays no fault.
      case AWAIT_READY -> ClusterProcesses.waitUntilReady(targets);
      case LIMIT_CPU -> CpuAffinity.limitProcesses(ClusterProcesses.listProcesses(targets));
    }
  }

  private void endFault(Fault fault, long timeNs) throws IOException, InterruptedException {
    List<LocalHost> targets = getTargets(fault);
    switch (fault.action()) {
      case FILL_DISK -> {
        for (LocalHost host : targets) {
          MemoryDisks.freeDisk(host.getDataDirectory(), diskBytes);
          host.diskFull = false;
        }
      }
      case LIMIT_CPU -> CpuAffinity.releaseProcesses(ClusterProcesses.listProcesses(targets));
      default -> resumeHosts(targets, timeNs);
    }
  }

  /** Of overlapping pauses of one host, the one that ends last resumes it. */
  private void resumeHosts(List<LocalHost> targets, long timeNs)
      throws IOException, InterruptedException {
    List<LocalHost> due = targets.stream().filter(host -> host.pausedUntilNs <= timeNs).toList();
    due.forEach(host -> host.pausedUntilNs = 0);
    cluster.signalHosts("CONT", due);
  }

  private void replaceDisk(LocalHost host, Fault.Disk disk) throws IOException {
    Path data = host.getDataDirectory();
    switch (disk) {
      case KEEP -> {}
      case EMPTY -> DataDirectories.deleteContents(data);
      case OLD, FOREIGN -> {
        LocalHost source = disk == Fault.Disk.OLD ? host : getNextHost(host);
        DataDirectories.deleteContents(data);
        DataDirectories.copyTree(oldDiskDirectory.resolve(source.getName()), data);
      }
      case DAMAGED -> DataDirectories.damageFiles(data, random);
    }
  }

  private LocalHost getNextHost(LocalHost host) {
    List<LocalHost> hosts = cluster.getHosts();
    return hosts.get((hosts.indexOf(host) + 1) % hosts.size());
  }

  private List<LocalHost> listTargets(Predicate<Fault> filter) {
    return faults.stream()
        .filter(filter)
        .flatMap(fault -> getTargets(fault).stream())
        .distinct()
        .toList();
  }

  private List<LocalHost> getTargets(Fault fault) {
    return fault.hosts().stream().map(cluster::getHost).toList();
  }

  private static String describeFault(Fault fault) {
    String option =
        switch (fault.action()) {
          case RESTART -> ", disk " + Json.formatEnum(fault.disk());
          case PAUSE, FILL_DISK, LIMIT_CPU -> " for " + fault.durationMs() + " ms";
          case PARTITION -> fault.oneWay() ? ", one way" : "";
          case COMPROMISE -> " as " + String.join(",", fault.behaviors());
          case SPLIT ->
              TextFormat.printer()
                  .emittingSingleLine(true)
                  .printToString(requireNonNull(fault.split()));
          case KILL, HEAL, AWAIT_READY -> "";
        };
    return "%.1f s: %s %s%s"
        .formatted(
            fault.atMs() / 1000,
            Json.formatEnum(fault.action()),
            String.join(" ", fault.hosts()),
            option);
  }
}
