package io.cordon.fuzz;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.consensus.Commit;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.simulator.RunResult;
import io.cordon.simulator.Scenario;
import io.cordon.simulator.Simulation;
import io.cordon.simulator.TraceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Replays the commits of a recorded simulation into the cluster state machine, with mutated
 * payloads and with generated operator changes that are validly signed. A restored snapshot must
 * continue exactly as the original does.
 */
final class StateMachineTarget implements FuzzTarget {
  private final TestCluster keys =
      TestCluster.newBuilder()
          .setHostCounts(1, 3, 1, 2, 1, 1, 1)
          .setReplicaCounts(4, 5, 4)
          .setParameters(
              Limits.DEFAULT_PARAMETERS.toBuilder()
                  .setRoundIntervalMs(100)
                  .setGracePeriodMs(5_000)
                  .setPurgatoryMs(2_000)
                  .build())
          .build();
  private final List<Commit> commits;
  private final ValuePool pool = new ValuePool();

  StateMachineTarget() {
    Simulation simulation =
        new Simulation(
            new Scenario(
                1, keys, 10, List.of(), 1, 1_000, List.of(0), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    RunResult result = simulation.runScenario();
    commits = simulation.listCommits();
    checkInvariant(
        result.failure() == null && commits.size() > 30,
        "recording has %d commits: %s",
        commits.size(),
        result.getFailureKind());
    pool.addMessage(keys.getGenesis());
    commits.forEach(
        commit ->
            commit
                .blocks()
                .forEach(
                    block ->
                        pool.addMessage(Messages.parseTrusted(Payload.parser(), block.payload()))));
  }

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) {
    ClusterStateMachine machine = new ClusterStateMachine(keys.getIdentity());
    ClusterStateMachine restored = null;
    MessageSigner signer = new MessageSigner(keys, keys.getRoster()::isKnownHost);
    MessageMutator mutator =
        new MessageMutator(
            random,
            pool,
            message ->
                message instanceof SignedOperatorChange change
                    ? signChange(change, machine)
                    : signer.apply(message));
    int restoreIndex = random.nextInt(commits.size());
    int mutationPeriod = 2 << random.nextInt(6);
    for (Commit commit : commits) {
      Roster roster = new Roster(machine.createFullUpdate().getMembership());
      List<DomainBlock> blocks = new ArrayList<>();
      for (Commit.Block block : commit.blocks()) {
        ByteString payload = block.payload();
        if (random.nextInt(mutationPeriod) == 0) {
          counters.accept("payload");
          Payload.Builder original = Messages.parseTrusted(Payload.parser(), payload).toBuilder();
          if (random.nextInt(8) == 0) {
            original
                .addChangeFragmentsBuilder()
                .setLast(true)
                .setData(mutator.mutateMessage(drawChange(random)).toByteString());
          }
          payload = mutator.encodeMutant(original.build());
        }
        if (roster.isActiveDomain(block.domain())) {
          blocks.add(
              new DomainBlock(
                  block.domain(),
                  block.round(),
                  block.timestampMs(),
                  block.equivocation(),
                  payload));
        }
      }
      machine.applyCommit(commit.index(), commit.logTimeMs(), blocks);
      if (restored != null) {
        restored.applyCommit(commit.index(), commit.logTimeMs(), blocks);
      } else if (commit.index() > restoreIndex) {
        restored =
            ClusterStateMachine.restoreSnapshot(
                keys.getIdentity(), machine.createSnapshot().state());
      }
    }
    checkInvariant(
        requireNonNull(restored).createSnapshot().state().equals(machine.createSnapshot().state()),
        "the snapshot of commit %d diverged",
        restoreIndex + 1);
    if (machine.createFullUpdate().getMembership().getEpoch() > 0) {
      counters.accept("epoch_changed");
    }
  }

  private SignedOperatorChange drawChange(RandomGenerator random) {
    Host newHost =
        keys.getRoster().getHost(0).toBuilder()
            .setName("new")
            .setPort(30_000)
            .setHttpPort(30_001)
            .setPublicKey(SampleRecords.OTHER_DIGEST)
            .build();
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      OperatorAction.Builder action = signed.getChangeBuilder().addActionsBuilder();
      String domain =
          ByteMutator.drawElement(random, keys.getGenesis().getMembership().getDomainsList())
              .getName();
      switch (random.nextInt(8)) {
        case 0 -> action.setRemoveDomain(domain);
        case 1 -> action.setReadmitDomain(domain);
        case 2 -> action.setRemoveHost(domain + "-h01");
        case 3 -> action.getAddHostBuilder().setDomain(domain).setHost(newHost);
        case 4 -> action.getSetStandbysBuilder().setDomain(domain).addHosts(domain + "-h01");
        case 5 -> action.getSetReplicaCountBuilder().setReplicaCount(random.nextInt(9));
        case 6 -> action.setPutClient(keys.getGenesis().getClients(1));
        default -> action.setSetService(keys.getGenesis().getService());
      }
    }
    return signed.build();
  }

  private SignedOperatorChange signChange(
      SignedOperatorChange mutant, ClusterStateMachine machine) {
    OperatorChange change =
        mutant.getChange().toBuilder()
            .setSequence(machine.createFullUpdate().getGlobalState().getOperatorSequence())
            .build();
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder().setChange(change);
    for (int index = 0; index < keys.getGenesis().getOperators().getThreshold(); index++) {
      signed
          .addSignaturesBuilder()
          .setKeyIndex(index)
          .setSignature(
              keys.createOperatorSigner(index)
                  .signDigest(Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change)));
    }
    return signed.build();
  }
}
