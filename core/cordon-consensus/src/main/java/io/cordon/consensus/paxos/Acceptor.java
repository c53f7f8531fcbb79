package io.cordon.consensus.paxos;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.LogCheckpoint;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.BlockKey;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.log.EpochLog;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.proto.AcceptorRecord;
import io.cordon.consensus.proto.Acknowledgement;
import io.cordon.consensus.proto.Promise;
import io.cordon.consensus.proto.Proposal;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One standby's promise and accepted proposal, as in Paxos. A proposal is accepted only together
 * with its ancestors, so a successor can obtain everything that the domain's last block needs.
 *
 * <p>After a restart the disk can be old, so the standby is not <em>recovered</em>: its answers do
 * not count toward a majority until a validator admits it.
 */
public final class Acceptor {
  private static final int FORMAT_VERSION = 1;
  private static final StorageKey RECORD_KEY = new StorageKey(Table.CONSENSUS_STATE, 0, 0);

  /** A proposal that waits for ancestors which {@code holder} has. */
  private record Offer(Proposal proposal, List<Block> blocks, int holder) {}

  private final Environment environment;
  private final Storage storage;
  private final LocalLog log;
  private final Runnable onDurable;
  private final long incarnation;
  private final long startMs;
  private int pendingSyncCount;
  private int stuckTickCount;
  private long tickCount;
  private long lastSyncTickCount;
  private AcceptorRecord state;
  private AcceptorRecord durable = AcceptorRecord.getDefaultInstance();
  private @Nullable Offer offer;
  private @Nullable Proposal admission;
  private boolean recovered;
  private long flushedFinalIndex;
  private long durableFinalIndex;

  /** Loads the record. {@code onDurable} runs whenever a change has been synced. */
  public Acceptor(Environment environment, LocalLog log, Runnable onDurable) {
    this.environment = environment;
    this.storage = environment.getLogStorage();
    this.log = log;
    this.onDurable = onDurable;
    this.incarnation = environment.getRandom().nextLong();
    this.startMs = environment.getMonotonicTimeMs();
    ByteString record = storage.get(RECORD_KEY);
    this.state =
        record == null
            ? AcceptorRecord.newBuilder().setFormatVersion(FORMAT_VERSION).build()
            : Messages.parseTrusted(AcceptorRecord.parser(), record);
    checkInvariant(
        state.getFormatVersion() == FORMAT_VERSION,
        "consensus records have format version %d, expected %d",
        state.getFormatVersion(),
        FORMAT_VERSION);
    // The storage reports a loss only once, but it matters until this standby has recovered.
    boolean diskLost = state.getDiskLost() || storage.getOrigin() == Storage.Origin.LOST;
    saveState(state.toBuilder().setDiskLost(diskLost));
  }

  /**
   * Starts over for the list of standbys that took effect in {@code standbyEpoch}. The blocks of
   * earlier epochs are not this list's to remember.
   */
  public void setStandbyEpoch(long standbyEpoch) {
    if (standbyEpoch != state.getStandbyEpoch()) {
      offer = null;
      admission = null;
      recovered = false;
      saveState(
          state.toBuilder()
              .setStandbyEpoch(standbyEpoch)
              .clearPromisedBallot()
              .setAccepted(Proposal.newBuilder().setEpoch(standbyEpoch)));
    }
  }

  /**
   * Reports that this host was not a standby at {@code logTimeMs}. If that is after the loss of its
   * disk, it has lost no proposal of any later list of standbys. An earlier commit proves nothing,
   * because it can come from a host that has missed this one's promotion.
   */
  public void recordObserverRole(long logTimeMs) {
    // The wall clock can have been corrected since the start.
    long uptimeMs = environment.getMonotonicTimeMs() - startMs;
    if (logTimeMs >= environment.getWallTimeMs() - uptimeMs) {
      clearDiskLost();
    }
  }

  /** Refuses all lower ballots from now on. */
  public void promiseBallot(long ballot) {
    checkInvariant(ballot >= getPromisedBallot(), "ballot %d is below the promise", ballot);
    if (ballot > getPromisedBallot()) {
      offer = null;
      admission = null;
      saveState(state.toBuilder().setPromisedBallot(ballot));
    }
  }

  /** Returns the promise for {@code ballot}, if it is durable and still the highest. */
  public @Nullable Promise createPromise(long ballot, long electionAgeMs) {
    if (ballot != getPromisedBallot() || ballot != durable.getPromisedBallot()) {
      return null;
    }
    return Promise.newBuilder()
        .setBallot(ballot)
        .setElectionAgeMs(electionAgeMs)
        .setAccepted(state.getAccepted())
        .setIncarnation(incarnation)
        .setRecovered(recovered)
        .setDiskLost(state.getDiskLost())
        .build();
  }

  /** Takes a proposal of the promised ballot; it is accepted once its ancestors are in the DAG. */
  public void offerProposal(Proposal proposal, int holder) {
    Proposal latest = offer == null ? state.getAccepted() : offer.proposal();
    if (proposal.getBallot() == getPromisedBallot() && isLater(proposal, latest)) {
      List<Block> blocks = proposal.getBlocksList().stream().map(Block::decodeTrusted).toList();
      offer = new Offer(proposal, blocks, holder);
      tryAcceptOffer();
    }
  }

  public void tryAcceptOffer() {
    if (offer != null && storage.isWritable() && hasAncestors(offer)) {
      Proposal proposal = offer.proposal();
      offer = null;
      reportNewRound(proposal);
      log.flushBlocks();
      saveState(state.toBuilder().setAccepted(proposal));
    }
  }

  /** Unlike the blocks of a catch-up, a proposal shows the clock where the log is at present. */
  private void reportNewRound(Proposal proposal) {
    Dag dag = log.getCurrent().dag;
    if (proposal.getBlocksCount() > 0
        && proposal.getRound() != state.getAccepted().getRound()
        && dag.getRound(dag.getQuorumRound()).getDomainCount() >= dag.getRoster().getQuorum()) {
      log.getClock().observeProposal(dag.getRound(dag.getQuorumRound())::computeMedianTimestamp);
    }
  }

  /** Makes the standby recovered once proposal {@code number} of the promised ballot is durable. */
  public void admitAtProposal(long number) {
    if (!recovered && admission == null) {
      admission = Proposal.newBuilder().setBallot(getPromisedBallot()).setNumber(number).build();
      tryRecover();
    }
  }

  /** Reports the durable state for the promised ballot, in reply to message {@code sequence}. */
  public Acknowledgement createAcknowledgement(long sequence) {
    Proposal accepted = durable.getAccepted();
    return Acknowledgement.newBuilder()
        .setBallot(getPromisedBallot())
        .setSequence(sequence)
        .setProposalNumber(accepted.getBallot() == getPromisedBallot() ? accepted.getNumber() : 0)
        .setIncarnation(incarnation)
        .setRecovered(recovered)
        .setFinalCommitIndex(durableFinalIndex)
        .setAdmissible(environment.getMonotonicTimeMs() - startMs >= Election.MAX_PROMISE_AGE_MS)
        .build();
  }

  /** Orders proposals by ballot, then by number. */
  static boolean isLater(Proposal first, Proposal second) {
    return first.getBallot() == second.getBallot()
        ? first.getNumber() > second.getNumber()
        : first.getBallot() > second.getBallot();
  }

  public long getPromisedBallot() {
    return state.getPromisedBallot();
  }

  public long getStandbyEpoch() {
    return state.getStandbyEpoch();
  }

  public long getIncarnation() {
    return incarnation;
  }

  public boolean isRecovered() {
    return recovered;
  }

  public boolean isDiskLost() {
    return state.getDiskLost();
  }

  boolean hasPendingOffer() {
    return offer != null;
  }

  public boolean isSyncing() {
    return pendingSyncCount > 0;
  }

  public void onTick() {
    tickCount++;
    stuckTickCount = isSyncing() || !storage.isWritable() ? stuckTickCount + 1 : 0;
    syncFinalCommit();
  }

  /** Stores the last commit of the epoch, which no proposal does while the log is stalled. */
  private void syncFinalCommit() {
    if (log.getCurrent().getFinalCheckpoint() instanceof LogCheckpoint last
        && last.state.getCommitIndex() != flushedFinalIndex
        && storage.isWritable()) {
      flushedFinalIndex = last.state.getCommitIndex();
      log.flushBlocks();
      storage.sync(() -> durableFinalIndex = last.state.getCommitIndex());
    }
  }

  /** Returns for how many ticks the disk has been unwritable, or has finished no pending sync. */
  public int getStuckTickCount() {
    return stuckTickCount;
  }

  /** Returns how many ticks the last finished sync took. */
  public long getLastSyncTickCount() {
    return lastSyncTickCount;
  }

  private boolean hasAncestors(Offer pending) {
    EpochLog current = log.getCurrent();
    if (pending.proposal().getEpoch() != current.getEpoch()) {
      return pending.proposal().getEpoch() < current.getEpoch();
    }
    if (pending.blocks().isEmpty()) {
      // A cold start skips this round, so the log must be able to continue without its block.
      return current.dag.getQuorumRound() >= pending.proposal().getRound();
    }
    List<BlockKey> missing = new ArrayList<>();
    pending.blocks().forEach(block -> missing.addAll(current.dag.findMissingParents(block)));
    pending.blocks().forEach(block -> missing.remove(block.getKey()));
    current
        .intake
        .getSuspended()
        .requireBlocks(missing, pending.holder(), environment.getMonotonicTimeMs());
    return missing.isEmpty();
  }

  private void saveState(AcceptorRecord.Builder builder) {
    AcceptorRecord record = builder.build();
    state = record;
    storage.put(RECORD_KEY, record.toByteString());
    pendingSyncCount++;
    long startTickCount = tickCount;
    storage.sync(
        () -> {
          pendingSyncCount--;
          lastSyncTickCount = tickCount - startTickCount;
          stuckTickCount = 0;
          durable = record;
          tryRecover();
          onDurable.run();
        });
  }

  private void tryRecover() {
    if (admission != null && !isLater(admission, durable.getAccepted())) {
      admission = null;
      recovered = true;
      clearDiskLost();
    }
  }

  private void clearDiskLost() {
    if (state.getDiskLost()) {
      saveState(state.toBuilder().clearDiskLost());
    }
  }
}
