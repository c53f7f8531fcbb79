package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.execution.ServiceFailures;
import io.cordon.execution.StateReadException;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.store.CheckpointTracker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the proofs of one copy's heights by executing them again, once for all endorsers. */
final class ProofSender {
  private static final Logger LOG = LoggerFactory.getLogger(ProofSender.class);

  /** One transfer ends with the proof that reaches this size. The endorser then asks for more. */
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  private static final int MAX_TRANSFER_HEIGHTS = 128;
  private static final int MAX_CACHED_BYTES = 1 << 20;
  private static final int MAX_QUEUED_TRANSFERS = 4096;

  /** {@code callback} receives the last height that was sent. */
  private record Transfer(int host, long firstHeight, long lastHeight, LongConsumer callback) {}

  private final ReplicaContext context;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;
  private final RecentStates recentStates = new RecentStates();

  /** Each is an encoded message with one proof, which the frames of all endorsers share. */
  private final TreeMap<Long, ByteString> proofs = new TreeMap<>();

  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
  private boolean building;
  private boolean stopped;

  ProofSender(ReplicaContext context, ExecutionPipeline execution, CheckpointTracker checkpoints) {
    this.context = context;
    this.execution = execution;
    this.checkpoints = checkpoints;
  }

  void addState(long height, ObjectState state) {
    recentStates.addState(height, state);
  }

  long countMemoryBytes() {
    return recentStates.countReplacedBytes() + countCachedBytes();
  }

  private long countCachedBytes() {
    return proofs.values().stream().mapToLong(ByteString::size).sum();
  }

  /** Drops the states and proofs that only heights below the given ones need. */
  void dropOldItems(long firstAwaitedHeight, long certifiedHeight) {
    recentStates.dropStatesBelow(
        Math.min(
            firstAwaitedHeight - 1,
            execution.getExecutedHeight() + 1 - RecentStates.MIN_RECENT_STATES));
    proofs.headMap(Math.min(firstAwaitedHeight, certifiedHeight + 1)).clear();
  }

  /**
   * Sends {@code host} the proof of {@code firstHeight}, and of later heights as far as they fit.
   */
  void sendProofs(int host, long firstHeight, long lastHeight, LongConsumer callback) {
    Transfer transfer = new Transfer(host, firstHeight, lastHeight, callback);
    if (!trySend(transfer) && transfers.size() < MAX_QUEUED_TRANSFERS) {
      transfers.add(transfer);
      startBuilding();
    }
  }

  /** A late callback must not start a proof: the batches may be deleted. */
  void stopProofs() {
    stopped = true;
  }

  private boolean trySend(Transfer transfer) {
    List<ByteString> messages = new ArrayList<>();
    long height = transfer.firstHeight();
    long byteCount = 0;
    while (height <= transfer.lastHeight()
        && byteCount < MAX_TRANSFER_BYTES
        && proofs.get(height) instanceof ByteString proof) {
      messages.add(proof);
      byteCount += proof.size();
      height++;
    }
    if (byteCount > 0) {
      long lastSentHeight = height - 1;
      context.metrics.proofBytes.accept(byteCount);
      context.endorsementTasks.addTask(
          () -> {
            context.outbox.sendEndorsement(transfer.host(), ByteString.copyFrom(messages));
            transfer.callback().accept(lastSentHeight);
          });
    }
    return byteCount > 0;
  }

  private void startBuilding() {
    while (!building && !stopped && transfers.peekFirst() instanceof Transfer transfer) {
      Map.Entry<Long, ObjectState> start = findStartState(transfer.firstHeight() - 1);
      // One task serves consecutive transfers, so a slow worker does not limit the rate of heights.
      long lastHeight = transfer.lastHeight();
      for (Transfer other : transfers) {
        if (other.firstHeight() <= lastHeight + 1) {
          lastHeight = Math.max(lastHeight, other.lastHeight());
        }
      }
      List<Step> steps =
          start == null
              ? List.of()
              : listSteps(
                  start.getKey() + 1,
                  Math.min(lastHeight, transfer.firstHeight() + MAX_TRANSFER_HEIGHTS));
      if (start == null || start.getKey() + steps.size() < transfer.firstHeight()) {
        transfers.removeFirst();
        continue;
      }
      building = true;
      context.environment.compute(
          () -> buildProofs(start.getValue(), steps, transfer.firstHeight()), this::acceptProofs);
    }
  }

  private Map.@Nullable Entry<Long, ObjectState> findStartState(long height) {
    Map.Entry<Long, ObjectState> recent = recentStates.findFloorState(height);
    return recent == null ? checkpoints.findFloorState(height) : recent;
  }

  private List<Step> listSteps(long firstHeight, long lastHeight) {
    List<Step> steps = new ArrayList<>();
    while (firstHeight + steps.size() <= lastHeight
        && execution.findStep(firstHeight + steps.size()) instanceof Step step) {
      steps.add(step);
    }
    return steps;
  }

  private static List<HeightProof> buildProofs(
      ObjectState startState, List<Step> steps, long firstHeight) {
    List<HeightProof> built = new ArrayList<>();
    ObjectState state = startState;
    long byteCount = 0;
    try {
      for (int i = 0; i < steps.size() && byteCount < MAX_TRANSFER_BYTES; i++) {
        ExecutionInput input = steps.get(i).input();
        ProofRecorder recorder = new ProofRecorder(state);
        state = steps.get(i).executeBatch(recorder.getRecordedState()).state();
        if (input.entry().getHeight() >= firstHeight) {
          built.add(
              HeightProof.newBuilder()
                  .setObject(input.entry().getObject())
                  .setHeight(input.entry().getHeight())
                  .setBatch(input.batch().toByteString())
                  .setStateProof(recorder.encodeProof())
                  .build());
          byteCount += built.getLast().getSerializedSize();
        }
      }
    } catch (StateReadException e) {
      LOG.warn("A proof cannot be built: {}", e.getMessage());
    } catch (VirtualMachineError | LinkageError e) {
      LOG.warn(
          "The service failed while a proof was built: {}", ServiceFailures.describeFailure(e));
    }
    return built;
  }

  private void acceptProofs(List<HeightProof> built) {
    building = false;
    long cachedBytes = countCachedBytes();
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= proofs.pollFirstEntry().getValue().size();
    }
    built.forEach(
        proof ->
            proofs.put(
                proof.getHeight(),
                EndorsementMessage.newBuilder().addProofs(proof).build().toByteString()));
    if (built.isEmpty() || stopped) {
      transfers.clear();
    }
    for (int count = transfers.size(); count > 0; count--) {
      Transfer transfer = transfers.removeFirst();
      if (!trySend(transfer)) {
        transfers.addLast(transfer);
      }
    }
    startBuilding();
  }
}
