package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterSnapshot;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.cluster.state.DomainBlock;
import java.util.ArrayList;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.infra.Blackhole;

/** What the cluster state machine costs every standby under the {@link ReferenceLog}. */
public class CommitBenchmark extends BenchmarkDefaults {
  private static final int SKIPPED_COMMITS = 330;
  private static final int MEASURED_COMMITS = 200;

  private final ReferenceLog log = new ReferenceLog();
  private final List<List<DomainBlock>> commits = new ArrayList<>();
  private ByteString startState;

  /** A state machine that is about to apply the measured commits. */
  @State(Scope.Thread)
  public static class RestoredState {
    private ClusterStateMachine stateMachine;

    @Setup(Level.Invocation)
    public void restoreState(CommitBenchmark benchmark) {
      stateMachine =
          ClusterStateMachine.restoreSnapshot(
              benchmark.log.getCluster().getIdentity(), benchmark.startState);
    }
  }

  @Setup
  public void recordCommits() {
    for (int count = 0; count < SKIPPED_COMMITS; count++) {
      log.createCommit();
    }
    startState = log.getStateMachine().createSnapshot().state();
    for (int count = 0; count < MEASURED_COMMITS; count++) {
      commits.add(log.createCommit());
    }
  }

  /** One operation is a commit of 1,300 votes and 17 reports, with its share of the sweeps. */
  @Benchmark
  @OperationsPerInvocation(MEASURED_COMMITS)
  public void applyCommit(RestoredState state, Blackhole blackhole) {
    long index = SKIPPED_COMMITS;
    for (List<DomainBlock> blocks : commits) {
      index++;
      blackhole.consume(
          state.stateMachine.applyCommit(index, ReferenceLog.getLogTimeMs(index), blocks));
    }
  }

  @Benchmark
  public ClusterSnapshot createSnapshot() {
    return log.getStateMachine().createSnapshot();
  }
}
