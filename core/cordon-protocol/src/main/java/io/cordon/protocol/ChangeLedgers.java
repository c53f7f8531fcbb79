package io.cordon.protocol;

import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChangeLedger;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides whether an operator change may follow the changes that were recorded since it was
 * prepared.
 *
 * <p>It may if none of them has one of its subjects. A recorded change gives each of its subjects a
 * sequence that is at least its own {@code sequence}, and those never fall, so it conflicts with
 * itself from then on and cannot be replayed. A collision of subject hashes can only refuse a
 * change.
 */
public final class ChangeLedgers {
  /** Exceeds the clients, hosts, domains and objects that changes can name in one cluster. */
  static final int MAX_SUBJECTS = 1 << 17;

  private ChangeLedgers() {}

  /**
   * Throws unless {@code change} may be recorded with {@code nextSequence} at {@code logTimeMs}.
   */
  public static void checkChange(
      ChangeLedger ledger, OperatorChange change, long nextSequence, long logTimeMs)
      throws InvalidMessageException {
    long sequence = change.getSequence();
    if (change.getExpiryMs() != 0 && logTimeMs > change.getExpiryMs()) {
      throw new InvalidMessageException(
          "the change expired at %s", Instant.ofEpochMilli(change.getExpiryMs()));
    }
    if (sequence == nextSequence) {
      return;
    }
    if (sequence < 0 || sequence > nextSequence) {
      throw new InvalidMessageException(
          "the change has sequence %d, expected %d", sequence, nextSequence);
    }
    if (needsExactSequence(change)) {
      throw new InvalidMessageException("sequence %d was used by another change", sequence);
    }
    if (sequence < ledger.getMinSequence()) {
      throw new InvalidMessageException(
          "change %d cancelled all changes that were prepared before it",
          ledger.getMinSequence() - 1);
    }
    for (String subject : listSubjects(change)) {
      int index = Collections.binarySearch(ledger.getSubjectHashesList(), hashSubject(subject));
      if (index >= 0 && ledger.getSubjectSequences(index) >= sequence) {
        throw new InvalidMessageException(
            "change %d, which was recorded after this one was prepared, also names %s",
            ledger.getSubjectSequences(index), subject);
      }
    }
  }

  /** Returns the ledger after {@code change} was applied or refused with {@code sequence}. */
  public static ChangeLedger recordChange(
      ChangeLedger ledger, OperatorChange change, long sequence) {
    ChangeLedger.Builder next = ledger.toBuilder().clearSubjectHashes().clearSubjectSequences();
    // Under another policy, signatures that were too few could suffice.
    if (change.getActionsList().stream().anyMatch(OperatorAction::hasSetOperators)
        || ledger.getSubjectHashesCount() >= MAX_SUBJECTS) {
      return next.setMinSequence(sequence + 1).build();
    }
    Map<Long, Long> sequences = new TreeMap<>();
    for (int index = 0; index < ledger.getSubjectHashesCount(); index++) {
      sequences.put(ledger.getSubjectHashes(index), ledger.getSubjectSequences(index));
    }
    listSubjects(change).forEach(subject -> sequences.put(hashSubject(subject), sequence));
    return next.addAllSubjectHashes(sequences.keySet())
        .addAllSubjectSequences(sequences.values())
        .build();
  }

  /** Returns a count that rises with each change that can have altered the configuration. */
  public static long countConfigChanges(GlobalState globalState) {
    return globalState.getOperatorSequence() + globalState.getRegistrarChangeCount();
  }

  /** Returns the index of a recorded change among all recorded changes. */
  public static long getRecordedSequence(OperatorChangeOutcome outcome) {
    return outcome.getChange().getChange().getSequence() + outcome.getSequenceOffset();
  }

  /** Returns what the actions name, with repeats. */
  public static List<String> listSubjects(OperatorChange change) {
    return change.getActionsList().stream().flatMap(ChangeLedgers::listSubjects).toList();
  }

  private static Stream<String> listSubjects(OperatorAction action) {
    return switch (action.getActionCase()) {
      case ADD_DOMAIN -> Stream.of("domain " + action.getAddDomain());
      case REMOVE_DOMAIN -> Stream.of("domain " + action.getRemoveDomain());
      case READMIT_DOMAIN -> Stream.of("domain " + action.getReadmitDomain());
      case ADD_HOST ->
          Stream.of(
              "domain " + action.getAddHost().getDomain(),
              "host " + action.getAddHost().getHost().getName());
      case REMOVE_HOST -> Stream.of("host " + action.getRemoveHost());
      case MOVE_HOST -> Stream.of("host " + action.getMoveHost().getHost());
      case SET_STANDBYS ->
          Stream.concat(
              Stream.of("domain " + action.getSetStandbys().getDomain()),
              action.getSetStandbys().getHostsList().stream().map(host -> "host " + host));
      case SET_REPLICA_COUNT -> Stream.of("object " + action.getSetReplicaCount().getObject());
      case RESTORE_OBJECT -> Stream.of("object " + action.getRestoreObject().getObject());
      case ABANDON_HEIGHTS -> Stream.of("object " + action.getAbandonHeights().getObject());
      case FREEZE_OBJECT -> Stream.of("object " + action.getFreezeObject());
      case UNFREEZE_OBJECT -> Stream.of("object " + action.getUnfreezeObject());
      case SET_SITE -> Stream.of("domain " + action.getSetSite().getDomain());
      case SPLIT_SHARD -> Stream.of("the shards");
      case PUT_CLIENT, ENROL_CLIENT, ROTATE_CLIENT_KEY ->
          ClientActions.findClient(action).stream().map(client -> "client " + client.getName());
      case SET_SERVICE -> Stream.of("the service");
      case QUARANTINE -> Stream.of("the quarantines");
      case LIFT_QUARANTINE -> Stream.of("the quarantine of " + action.getLiftQuarantine());
      case SET_RESPONDERS -> Stream.of("the responders");
      case SET_REGISTRARS -> Stream.of("the registrars");
      case SET_OPERATORS -> Stream.of("the operators");
      case CONFIRM_TIME_MS -> Stream.of("the time");
      case SET_PROTOCOL_VERSION, ACTION_NOT_SET -> Stream.of("the protocol");
    };
  }

  /** Operators accept a stall or a loss only for the state that they saw. */
  public static boolean needsExactSequence(OperatorChange change) {
    return change.getExpiryMs() == 0
        || change.getActionsCount() == 0
        || change.getAllowStall()
        || change.getAllowLossOfObjectsCount() > 0;
  }

  private static long hashSubject(String subject) {
    return ByteBuffer.wrap(Digests.createSha256().digest(subject.getBytes(StandardCharsets.UTF_8)))
        .getLong();
  }
}
