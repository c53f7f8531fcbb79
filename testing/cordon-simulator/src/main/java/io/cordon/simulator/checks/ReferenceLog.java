package io.cordon.simulator.checks;

import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.consensus.Commit;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The commit sequence as the first correct standby to apply each commit saw it, and the cluster
 * state that follows from it on a machine that never restarts. Every host is compared with it.
 */
public final class ReferenceLog {
  /** Receives each commit once, after the reference state has applied it. */
  interface Listener {
    void onCommit(List<DomainBlock> blocks, CommitEffects effects);
  }

  private record State(Commit commit, List<View> views, @Nullable StateSummary summary) {}

  private final ClusterStateMachine stateMachine;
  private final LocalClusterState clusterState;
  private final List<State> states = new ArrayList<>();
  private final List<ManagementRecord> records = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();
  private EpochChain chain;

  ReferenceLog(ClusterIdentity cluster) {

    stateMachine = new ClusterStateMachine(cluster);
    clusterState = new LocalClusterState(cluster);
    clusterState.applyUpdate(stateMachine.createFullUpdate());
    chain = new EpochChain(cluster);
    records.addAll(stateMachine.getInitialRecords());
    states.add(
        new State(new Commit(0, 0, /* startsTimeline= */ false, List.of()), listViews(), null));
  }

  /** Returns the state after the last commit. It is current for every shard. */
  public LocalClusterState getView() {
    return clusterState;
  }

  public List<ManagementRecord> getRecords() {
    return Collections.unmodifiableList(records);
  }

  /** Returns the longest epoch chain that a correct standby has reported. */
  public EpochChain getChain() {
    return chain;
  }

  List<Integer> listIneligibleDomains(int shard) {
    return stateMachine.listIneligibleDomains(shard);
  }

  void addListener(Listener listener) {
    listeners.add(listener);
  }

  void observeChain(EpochChain observed) {
    if (observed.getChanges().size() > chain.getChanges().size()) {
      chain = observed;
    }
  }

  void checkCommit(int host, Commit commit) {
    if (commit.index() == states.size()) {
      appendCommit(commit);
      return;
    }
    Commit expected = getState(host, commit.index()).commit;
    if (!expected.equals(commit) && !removeSignatures(expected).equals(removeSignatures(commit))) {
      throw new InvariantViolation(
          Invariant.ONE_COMMIT_SEQUENCE,
          "host %d has %s, expected %s",
          host,
          formatCommit(commit),
          formatCommit(expected));
    }
  }

  /** Returns the commits from index 1 on. */
  public List<Commit> listCommits() {
    return states.stream().skip(1).map(State::commit).toList();
  }

  void checkSnapshot(int host, long commitIndex, StateSummary summary) {
    // The log adds checkpoints of its own. The first host to apply such a commit reveals it.
    State last = states.getLast();
    if (last.summary == null && last.commit.index() == commitIndex) {
      states.set(
          states.size() - 1,
          new State(last.commit, last.views, stateMachine.createSnapshot().summary()));
    }
    Invariant.ONE_CLUSTER_STATE.checkCondition(
        summary.equals(getState(host, commitIndex).summary),
        "host %d has another state summary than the reference at commit %d",
        host,
        commitIndex);
  }

  /** Checks what a host has built from its domain's updates. */
  void checkHostView(int host, LocalClusterState hostView) {
    List<View> expected = getState(host, hostView.getCommitIndex()).views;
    Invariant.ONE_CLUSTER_STATE.checkCondition(
        hostView.getShardCount() == expected.size(),
        "host %d has %d shards at commit %d, expected %d",
        host,
        hostView.getShardCount(),
        hostView.getCommitIndex(),
        expected.size());
    for (int shard = 0; shard < expected.size(); shard++) {
      View actual = hostView.getGroup(shard).getView();
      if (actual.getNumber() != expected.get(shard).getNumber()) {
        throw new InvariantViolation(
            Invariant.ONE_CLUSTER_STATE,
            "host %d has view %d of shard %d at commit %d, expected %d",
            host,
            actual.getNumber(),
            shard,
            hostView.getCommitIndex(),
            expected.get(shard).getNumber());
      }
    }
  }

  private State getState(int host, long commitIndex) {
    if (commitIndex >= states.size()) {
      throw new InvariantViolation(
          Invariant.ONE_COMMIT_SEQUENCE,
          "host %d is at commit %d, but no correct standby has applied commit %d",
          host,
          commitIndex,
          states.size());
    }
    return states.get((int) commitIndex);
  }

  private void appendCommit(Commit commit) {
    Invariant.ONE_COMMIT_SEQUENCE.checkCondition(
        commit.logTimeMs() >= states.getLast().commit.logTimeMs(),
        "log time decreases at commit %d",
        commit.index());
    List<DomainBlock> blocks =
        commit.blocks().stream()
            .map(
                b ->
                    new DomainBlock(
                        b.domain(),
                        b.round(),
                        b.timestampMs(),
                        b.equivocation(),
                        b.payload(),
                        b.signedHeader().getHeader().getBootId()))
            .toList();
    CommitEffects effects =
        stateMachine.applyCommit(
            commit.index(), commit.logTimeMs(), commit.startsTimeline(), blocks);
    clusterState.applyUpdate(effects.update());
    records.addAll(effects.records());
    states.add(
        new State(
            commit,
            effects.records().isEmpty() ? states.getLast().views : listViews(),
            effects.checkpoint() ? stateMachine.createSnapshot().summary() : null));
    listeners.forEach(listener -> listener.onCommit(blocks, effects));
  }

  private List<View> listViews() {
    return IntStream.range(0, clusterState.getShardCount())
        .mapToObj(shard -> clusterState.getGroup(shard).getView())
        .toList();
  }

  private static String formatCommit(Commit commit) {
    return "commit %d at %d with blocks %s"
        .formatted(
            commit.index(),
            commit.logTimeMs(),
            commit.blocks().stream().map(b -> "d" + b.domain() + "r" + b.round()).toList());
  }

  /** After a failover, two standbys of a domain can have signed the same block. */
  private static Commit removeSignatures(Commit commit) {
    return new Commit(
        commit.index(),
        commit.logTimeMs(),
        commit.startsTimeline(),
        commit.blocks().stream()
            .map(
                block ->
                    new Commit.Block(
                        block.domain(),
                        block.round(),
                        block.timestampMs(),
                        block.equivocation(),
                        block.payload(),
                        block.signedHeader().toBuilder().clearHost().clearSignature().build(),
                        block.content()))
            .toList());
  }
}
