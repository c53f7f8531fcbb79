package io.cordon.simulator.faults;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The active faults of the network. They can overlap, and end in any order. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<Runnable> activeFaults = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = random;
  }

  ActiveFault startPartition(List<Integer> hosts) {
    int mode = random.nextInt(4);
    boolean outbound = mode != 0;
    boolean inbound = mode != 1;
    boolean clientsBlocked = random.nextBoolean();
    return activateFault(
        "hosts %s, outbound %b, inbound %b, clients %b"
            .formatted(hosts, outbound, inbound, clientsBlocked),
        () -> {
          network.partition(hosts, outbound, inbound);
          if (clientsBlocked) {
            hosts.forEach(host -> network.setClientsBlocked(host, true));
          }
        });
  }

  ActiveFault startBrokenLinks() {
    long linkSeed = random.nextLong();
    double share = random.nextDouble(0.05, 0.4);
    return activateFault(
        "share " + share,
        () -> {
          RandomGenerator linkRandom = new SplittableRandom(linkSeed);
          for (int sender = 0; sender < cluster.getHosts().size(); sender++) {
            for (int receiver = 0; receiver < cluster.getHosts().size(); receiver++) {
              if (linkRandom.nextDouble() < share) {
                network.setLinkBlocked(sender, receiver, true);
              }
            }
          }
        });
  }

  ActiveFault startLossyNetwork() {
    NetworkConditions conditions =
        new NetworkConditions(
            new Latency(100, RandomChoices.drawLogUniform(random, 1_000, 400_000)),
            random.nextBoolean() ? 0 : random.nextDouble(0.3),
            random.nextBoolean() ? 0 : random.nextDouble(0.3),
            new Latency(0, RandomChoices.drawLogUniform(random, 10_000, 5_000_000)));
    return activateFault(conditions.toString(), () -> network.setConditions(conditions));
  }

  private ActiveFault activateFault(String description, Runnable fault) {
    activeFaults.add(fault);
    fault.run();
    return new ActiveFault(
        description,
        () -> {
          activeFaults.remove(fault);
          network.removePartitions();
          network.setConditions(NetworkConditions.HEALTHY);
          activeFaults.forEach(Runnable::run);
        });
  }
}
