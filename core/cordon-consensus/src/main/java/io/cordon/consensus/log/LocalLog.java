package io.cordon.consensus.log;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.commit.LogCheckpoint;
import io.cordon.consensus.commit.Timelines;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.intake.EarlyBlocks;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.Snapshot;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.StorageKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This host's copy of the log across epochs, the same on a validator and on its followers. Blocks,
 * epoch changes and snapshots go in; commits and certificates go to the application.
 */
public final class LocalLog implements BlockIntake.Listener {
  /** The distance between the snapshots that are verified, stored and served. */
  static final int SNAPSHOT_INTERVAL_ROUNDS = 80;

  /** A peer that lags by less than this catches up from blocks and misses no commit. */
  public static final int RETAINED_ROUNDS = 320;

  /** Above this size, only the blocks that the newest certified checkpoint needs are kept. */
  private static final long MAX_RETAINED_BYTES = 96 << 20;

  /** A commit takes milliseconds, so heartbeats and blocks get a turn after this many. */
  static final int MAX_COMMITS_PER_SLICE = 2;

  /** Receives the changes that the validator passes on to its followers. */
  public interface Listener {
    void onBlockAccepted(Block block, BlockSource source);

    void onEpochChanges(List<EpochChange> changes);

    /** Returns whether another host is this domain's validator. */
    boolean isFollowing();

    /** Returns how long commits should wait for a more urgent message to leave, or 0. */
    long getCommitDelayMs();

    /** Follows the commits that were delayed. */
    void onDelayedCommits();
  }

  /** A follower waits this long for its validator to send the verified end of an epoch. */
  private static final long EPOCH_CHANGE_TIMEOUT_MS = 500;

  private final HostContext context;
  private final LogApplication application;
  private final Listener listener;
  private final LogStore store;
  private final LogClock clock;
  private final CommitMetrics metrics;
  private final Deque<StorageKey> recordsToReplay = new ArrayDeque<>();

  private final EarlyBlocks earlyBlocks = new EarlyBlocks();

  private EpochChain chain;
  private EpochLog current;
  private @Nullable Dag previousDag;
  private @Nullable Snapshot snapshot;
  private Progress progress = Progress.getDefaultInstance();
  private long progressTimeMs;
  private boolean commitsScheduled;
  private boolean sliceScheduled;

  public LocalLog(HostContext context, LogApplication application, Listener listener) {
    this.context = context;
    this.application = application;
    this.listener = listener;
    this.store = new LogStore(context.environment());
    this.clock = new LogClock(context, application::getConfirmedTimeMs);
    this.metrics = new CommitMetrics(context, clock);
    this.chain = store.loadChain(context.cluster());
    this.current =
        new EpochLog(context, getRoster(0), ConsensusState.getDefaultInstance(), this, metrics);
  }

  public LogClock getClock() {
    return clock;
  }

  /** Restores the stored snapshot and replays the stored blocks. */
  public void recoverFromDisk() {
    progressTimeMs = context.environment().getMonotonicTimeMs();
    application.onEpochChain(chain);
    Snapshot stored = store.loadSnapshot();
    if (stored != null && isCoveredByChain(stored.getManifest().getState())) {
      restoreSnapshot(stored);
    } else {
      openEpoch(ConsensusState.getDefaultInstance());
    }
    do {
      current.applyCommits(application, Long.MAX_VALUE);
      reportCertificate();
    } while (tryEnterNextEpoch() || tryReplayRecord());
    updateProgress();
    try {
      context.cluster().getKnownChain().verifyCommonPrefix(chain);
      offerEpochChanges(context.cluster().getKnownChain().getChanges(), context.domain());
    } catch (InvalidMessageException e) {
      throw new HistoryConflictException(
          "the stored log contradicts epochs.json: " + e.getMessage());
    }
  }

  /** Adds blocks and applies their consequences. It stops at the first invalid block. */
  public void offerBlocks(List<ByteString> encodings, BlockSource source)
      throws InvalidMessageException {
    try {
      for (ByteString encoding : encodings) {
        offerBlock(Block.decodeBlock(encoding), source);
      }
    } finally {
      boolean steady =
          source.kind() != BlockSource.Kind.REQUESTED
              && chain.getRoster().getEpoch() == current.getEpoch();
      if (steady) {
        // The quorum round is never delayed: answers to cold starts must cover every own block.
        updateProgress();
        scheduleCommits();
      } else {
        advanceLog();
      }
    }
  }

  /**
   * The commits are a function of the DAG, so a delay changes none of them. They run as an event of
   * their own, or the host's scheduler would charge them to the domain whose block decided them.
   */
  public void scheduleCommits() {
    if (commitsScheduled) {
      return;
    }
    commitsScheduled = true;
    Runnable task =
        () -> {
          commitsScheduled = false;
          advanceLog();
          listener.onDelayedCommits();
        };
    // The blocks that are ready now can make the own block due, which then goes first.
    context
        .environment()
        .defer(
            () -> {
              long delayMs = listener.getCommitDelayMs();
              if (delayMs == 0) {
                task.run();
              } else {
                context.environment().schedule(delayMs, task);
              }
            });
  }

  private void offerBlock(Block block, BlockSource source) throws InvalidMessageException {
    if (EarlyBlocks.isEarly(block, current.dag)) {
      earlyBlocks.addBlock(block, source, chain.getRoster().getDomainCount());
    } else if (block.getEpoch() == current.getEpoch()) {
      current.compactBlocks.offerBlock(block, source);
    }
  }

  /**
   * Extends the epoch chain, which can then be ahead of the commits that this host has applied. A
   * host of this domain has verified the certificates that it sends.
   */
  public void offerEpochChanges(List<EpochChange> changes, int senderDomain)
      throws InvalidMessageException {
    EpochChain longer =
        chain.extendChain(
            changes,
            senderDomain == context.domain() ? null : context.cluster().createSanctionIdentity());
    if (longer.getChanges().size() > chain.getChanges().size()) {
      if (senderDomain != context.domain()
          && ProtocolFeature.SURVIVING_ATTESTERS.isEnabled(application.getProtocolVersion())) {
        EpochChanges.checkAttesters(longer, chain.getRoster().getEpoch());
      }
      replaceChain(longer);
      advanceLog();
    }
  }

  /** Continues from a verified snapshot, unless the log has reached it meanwhile. */
  public void installSnapshot(Snapshot fetched) {
    if (contradictsState(fetched.getManifest().getState())) {
      throw new HistoryConflictException(describeConflict(fetched.getManifest().getState()));
    }
    if (fetched.getManifest().getState().getCommitIndex() > current.committer.getCommitIndex()) {
      previousDag = null;
      restoreSnapshot(fetched);
      store.saveSnapshot(fetched);
      advanceLog();
    }
  }

  /** Returns whether {@code state} is of another history than the applied commits. */
  public boolean contradictsState(ConsensusState state) {
    return current
        .committer
        .getTimelines()
        .contradictsState(current.committer.getCommitIndex(), state);
  }

  public String describeConflict(ConsensusState certified) {
    return "certified commit %d is of another history than this host's commit %d"
        .formatted(certified.getCommitIndex(), current.committer.getCommitIndex());
  }

  /** Returns whether the chain has the epoch in which the log continues after {@code state}. */
  public boolean isCoveredByChain(ConsensusState state) {
    return state.getEpoch() + (state.getEndsEpoch() ? 1 : 0) <= chain.getRoster().getEpoch();
  }

  @Override
  public void onBlockAccepted(Block block, BlockSource source) {
    current.certifier.countAttestations(block);
    current.compactBlocks.onBlockAccepted(block);
    if (source.kind() != BlockSource.Kind.DISK) {
      store.appendBlock(block);
      listener.onBlockAccepted(block, source);
    }
  }

  @Override
  public void onEquivocation(Block first, Block second) {
    application.onEquivocation(first.getSignedHeader(), second.getSignedHeader());
  }

  /** Applies one slice of the commits that the DAG decides, and defers the rest. */
  private void advanceLog() {
    long lastIndex = current.committer.getCommitIndex() + MAX_COMMITS_PER_SLICE;
    while (!sliceScheduled) {
      current.applyCommits(application, lastIndex);
      reportCertificate();
      if (current.committer.getCommitIndex() == lastIndex) {
        sliceScheduled = true;
        context.environment().defer(this::applyNextSlice);
      } else if (!tryEnterNextEpoch() && !tryReplayRecord() && !tryOfferEarlyBlocks()) {
        break;
      }
    }
    updateProgress();
  }

  private void applyNextSlice() {
    sliceScheduled = false;
    advanceLog();
    listener.onDelayedCommits();
  }

  /** Returns whether further commits may be decided and wait for their slice. */
  public boolean hasCommitBacklog() {
    return sliceScheduled;
  }

  private void updateProgress() {
    if (progress.getQuorumRound() != current.dag.getQuorumRound()
        || progress.getCommitIndex() != current.committer.getCommitIndex()
        || progress.getEpoch() != current.getEpoch()) {
      progressTimeMs = context.environment().getMonotonicTimeMs();
      progress =
          Progress.newBuilder()
              .setEpoch(current.getEpoch())
              .setQuorumRound(current.dag.getQuorumRound())
              .setCommitIndex(current.committer.getCommitIndex())
              .setTimelineId(current.committer.getTimelines().getCurrentId())
              .build();
      clock.observeLogTime(current.committer.getLogTimeMs());
      pruneBlocks();
    }
  }

  private void reportCertificate() {
    LogCheckpoint checkpoint = current.certifier.pollCertified();
    if (checkpoint == null) {
      return;
    }
    CommitCertificate unverified = checkpoint.buildCertificate();
    Membership nextMembership = checkpoint.nextMembership;
    // Operators stop a removed host once its removal is certified, so that waits for the epoch's
    // end.
    if (nextMembership == null) {
      application.onCertified(unverified);
    }
    if (nextMembership != null && listener.isFollowing()) {
      context
          .environment()
          .schedule(
              EPOCH_CHANGE_TIMEOUT_MS,
              () -> {
                if (tryEndEpoch(checkpoint, nextMembership)) {
                  advanceLog();
                }
              });
    } else if (nextMembership != null) {
      tryEndEpoch(checkpoint, nextMembership);
    } else if (isSnapshotDue(checkpoint.state)) {
      try {
        saveSnapshot(checkpoint.buildSnapshot(chain.minimizeCertificate(unverified)));
      } catch (InvalidMessageException _) {
        // Up to f signatures can be invalid. Each further attestation repeats the attempt.
      }
    }
  }

  /** The first snapshot of a timeline is due at once, because it is the proof of a fork. */
  private boolean isSnapshotDue(ConsensusState state) {
    long snapshotIndex = snapshot == null ? 0 : snapshot.getManifest().getState().getCommitIndex();
    return snapshotIndex < new Timelines(state.getTimelineState()).getFirstCommitIndex()
        || state.getRound()
            >= getSnapshotRound() + (isOverMemoryLimit() ? 1 : SNAPSHOT_INTERVAL_ROUNDS);
  }

  /** Returns false if the epoch has ended already, or if too few attestations are valid yet. */
  private boolean tryEndEpoch(LogCheckpoint last, Membership nextMembership) {
    if (chain.getRoster().getEpoch() != last.state.getEpoch()) {
      return false;
    }
    EpochChain longer =
        EpochChanges.tryAppendChange(
            context.cluster(), chain, last.buildCertificate(), nextMembership);
    if (longer != null) {
      replaceChain(longer);
    }
    return longer != null;
  }

  private void replaceChain(EpochChain longer) {
    List<EpochChange> changes = longer.getChangesAfter(chain.getRoster().getEpoch());
    changes.forEach(store::saveEpochChange);
    chain = longer;
    listener.onEpochChanges(changes);
    application.onEpochChain(chain);
  }

  private boolean tryEnterNextEpoch() {
    LogCheckpoint last = current.getFinalCheckpoint();
    if (last == null || !isCoveredByChain(last.state)) {
      return false;
    }
    CommitCertificate certificate =
        chain.getChanges().get((int) current.getEpoch()).getCertificate();
    if (!certificate.getStatement().equals(last.statement)) {
      throw new HistoryConflictException(
          "commit %d differs from the certified end of epoch %d"
              .formatted(last.state.getCommitIndex(), current.getEpoch()));
    }
    application.onCertified(certificate);
    previousDag = current.dag;
    saveSnapshot(last.buildSnapshot(certificate));
    openEpoch(last.state);
    return true;
  }

  private boolean tryReplayRecord() {
    StorageKey key = recordsToReplay.poll();
    if (key == null) {
      return false;
    }
    try {
      for (ByteString encoding : store.readBlocks(key)) {
        current.intake.offerBlock(Block.decodeBlock(encoding), BlockSource.DISK);
      }
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("stored record " + key + " has an invalid block", e);
    }
    return true;
  }

  private boolean tryOfferEarlyBlocks() {
    List<EarlyBlocks.Entry> released = earlyBlocks.pollBlocks(current.dag);
    for (EarlyBlocks.Entry entry : released) {
      try {
        offerBlock(entry.block(), entry.source());
      } catch (InvalidMessageException _) {
        // An invalid block must not affect the blocks of other domains.
      }
    }
    return !released.isEmpty();
  }

  private void restoreSnapshot(Snapshot restored) {
    snapshot = restored;
    application.restoreSnapshot(restored.getApplicationState());
    application.onCertified(restored.getManifest().getCertificate());
    openEpoch(restored.getManifest().getState());
  }

  private void saveSnapshot(Snapshot certified) {
    snapshot = certified;
    store.saveSnapshot(certified);
  }

  private void openEpoch(ConsensusState checkpoint) {
    ConsensusState state =
        checkpoint.getEndsEpoch()
            ? EpochChanges.createFirstState(checkpoint, application.getProtocolVersion())
            : checkpoint;
    current = new EpochLog(context, getRoster(state.getEpoch()), state, this, metrics);
    recordsToReplay.clear();
    recordsToReplay.addAll(store.openEpoch(state.getEpoch()));
  }

  /** Keeps at least the blocks that follow the served snapshot. */
  private void pruneBlocks() {
    current.dag.archiveRounds(current.committer.getCommittedRound() - 1);
    long retainedRounds = isOverMemoryLimit() ? 0 : RETAINED_ROUNDS;
    long lastRound = current.committer.getCommittedRound() - retainedRounds;
    current.dag.pruneRounds(Math.min(lastRound, Committer.computeGarbageRound(getSnapshotRound())));
    if (lastRound > 0) {
      previousDag = null;
    }
  }

  private boolean isOverMemoryLimit() {
    return current.dag.getRetainedBytes() > MAX_RETAINED_BYTES;
  }

  /** Returns the round of the served snapshot if it is of the current epoch, and otherwise 0. */
  private long getSnapshotRound() {
    return snapshot != null && snapshot.getManifest().getState().getEpoch() == current.getEpoch()
        ? snapshot.getManifest().getState().getRound()
        : 0;
  }

  /** Returns the membership of an epoch that the chain has. */
  public Roster getRoster(long epoch) {
    try {
      return chain.getRoster(epoch);
    } catch (InvalidMessageException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the DAG of the current or the previous epoch. */
  public @Nullable Dag findDag(long epoch) {
    if (epoch == current.getEpoch()) {
      return current.dag;
    }
    return epoch == current.getEpoch() - 1 ? previousDag : null;
  }

  public void flushBlocks() {
    store.flushBlocks();
  }

  public EpochChain getChain() {
    return chain;
  }

  public EpochLog getCurrent() {
    return current;
  }

  /** Returns the latest snapshot whose certificate this host has verified. */
  public @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  public Progress getProgress() {
    return progress;
  }

  /** Returns the time since {@link #getProgress} last changed. */
  public long getProgressAgeMs() {
    return context.environment().getMonotonicTimeMs() - progressTimeMs;
  }
}
