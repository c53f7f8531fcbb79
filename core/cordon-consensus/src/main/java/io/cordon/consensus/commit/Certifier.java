package io.cordon.consensus.commit;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches the attestations in one epoch's blocks with this host's checkpoints. The signature of the
 * enclosing block authenticates an attestation, so counting verifies nothing. The host halts if f +
 * 1 domains attest a statement that its own commits did not produce.
 */
public final class Certifier {
  private static final int MAX_CHECKPOINTS = 2 * Block.MAX_ATTESTATIONS;

  private final HostContext context;
  private final Roster roster;

  /** The newest certified checkpoint, if any, and those after it. */
  private final List<LogCheckpoint> checkpoints = new ArrayList<>();

  /** Each domain's last attestations, which can arrive before the local commit. */
  private final Map<Integer, Deque<StatementAttestation>> recentAttestations = new TreeMap<>();

  private final LongConsumer divergenceCounter;

  /** {@link #checkpoints} has every checkpoint of this host above this commit. */
  private long discardedIndex;

  private @Nullable LogCheckpoint certified;
  private boolean certificateChanged;

  public Certifier(
      HostContext context, Roster roster, long commitIndex, LongConsumer divergenceCounter) {
    this.context = context;
    this.roster = roster;
    this.discardedIndex = commitIndex;
    this.divergenceCounter = divergenceCounter;
  }

  public void addCheckpoint(LogCheckpoint checkpoint) {
    checkpoints.add(checkpoint);
    if (checkpoints.size() > MAX_CHECKPOINTS) {
      discardedIndex = checkpoints.removeFirst().state.getCommitIndex();
    }
    recentAttestations.values().forEach(entries -> entries.forEach(this::checkAttestation));
    recentAttestations.forEach(
        (domain, entries) ->
            entries.forEach(
                entry -> countAttestation(checkpoint, domain, entry, /* received= */ true)));
  }

  public void countAttestations(Block block) {
    block.getAttestations().forEach(entry -> recordAttestation(block.getDomain(), entry));
  }

  /** Takes a well-formed attestation from a block or a connection of {@code domain}. */
  public void recordAttestation(int domain, StatementAttestation entry) {
    Deque<StatementAttestation> recent =
        recentAttestations.computeIfAbsent(domain, _ -> new ArrayDeque<>());
    recent.addLast(entry);
    if (recent.size() > MAX_CHECKPOINTS) {
      recent.removeFirst();
    }
    checkAttestation(entry);
    for (LogCheckpoint checkpoint : List.copyOf(checkpoints)) {
      countAttestation(checkpoint, domain, entry, /* received= */ true);
    }
  }

  private void checkAttestation(StatementAttestation entry) {
    ByteString digest = entry.getStatementDigest();
    if (checkpoints.isEmpty()
        || entry.getCommitIndex() <= discardedIndex
        || entry.getCommitIndex() > checkpoints.getLast().state.getCommitIndex()
        || checkpoints.stream().anyMatch(own -> own.statementDigest.equals(digest))) {
      return;
    }
    divergenceCounter.accept(1);
    // A hostile domain can pair a correct digest with a false index, so both must match.
    Predicate<StatementAttestation> isSame =
        other ->
            other.getCommitIndex() == entry.getCommitIndex()
                && other.getStatementDigest().equals(digest);
    long domainCount =
        recentAttestations.values().stream()
            .filter(entries -> entries.stream().anyMatch(isSame))
            .count();
    if (domainCount > roster.getMaxFaulty()) {
      throw new HistoryConflictException(
          "%d domains attest another state after commit %d than this host computed; compare their builds"
              .formatted(domainCount, entry.getCommitIndex()));
    }
  }

  /**
   * Counts the attestation that this domain announces, and returns whether the certificate changed.
   * Its blocks and announcements still carry that attestation.
   */
  public boolean countOwnAttestation(LogCheckpoint checkpoint, StatementAttestation entry) {
    countAttestation(checkpoint, context.domain(), entry, /* received= */ false);
    return certificateChanged;
  }

  private void countAttestation(
      LogCheckpoint checkpoint, int domain, StatementAttestation entry, boolean received) {
    if (checkpoint.addAttestation(domain, entry, received)
        && checkpoint.getAttestationCount() > roster.getMaxFaulty()) {
      checkpoints.subList(0, checkpoints.indexOf(checkpoint)).clear();
      discardedIndex = checkpoint.state.getCommitIndex() - 1;
      certified = checkpoint;
      certificateChanged = true;
    }
  }

  /** Returns the newest certified checkpoint if it gained an attestation since the last call. */
  public @Nullable LogCheckpoint pollCertified() {
    boolean changed = certificateChanged;
    certificateChanged = false;
    return changed ? certified : null;
  }

  public @Nullable LogCheckpoint getCertified() {
    return certified;
  }

  public boolean hasUnattestedCheckpoint() {
    return !checkpoints.isEmpty() && !checkpoints.getLast().isAttestedBy(context.domain());
  }

  /** Signs the newest checkpoints that no accepted block of this domain attests. */
  public List<StatementAttestation> createAttestations() {
    return checkpoints.reversed().stream()
        .filter(checkpoint -> !checkpoint.isAttestedBy(context.domain()))
        .limit(Block.MAX_ATTESTATIONS)
        .map(this::signStatement)
        .toList();
  }

  public StatementAttestation signStatement(LogCheckpoint checkpoint) {
    ByteString statementDigest = checkpoint.statementDigest;
    ByteString signature = context.signer().signDigest(Purpose.COMMIT_STATEMENT, statementDigest);
    return StatementAttestation.newBuilder()
        .setStatementDigest(statementDigest)
        .setCommitIndex(checkpoint.state.getCommitIndex())
        .setAttestation(Attestation.newBuilder().setHost(context.host()).setSignature(signature))
        .build();
  }
}
