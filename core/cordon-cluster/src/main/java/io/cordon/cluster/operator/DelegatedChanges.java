package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Verifies and applies the changes that one delegate signs. They use neither the operators'
 * sequence nor their pending change, so neither side can block or invalidate the other's.
 */
final class DelegatedChanges {
  /** A key waits this long after a change, which bounds the history that a stolen one writes. */
  private static final long MIN_INTERVAL_MS = 1_000;

  /** It also waits 1 ms for this many bytes of the change. */
  private static final int BYTES_PER_MS = 8;

  private static final int MAX_RESPONDER_CHANGE_BYTES = 8 << 10;

  private final ClusterState state;
  private final QuarantineRules quarantines;
  private final Consumer<ClientPlan> clientWriter;

  /** The verified changes of the current commit, by key. */
  private final Map<ByteString, SignedOperatorChange> acceptedChanges = new LinkedHashMap<>();

  DelegatedChanges(
      ClusterState state, QuarantineRules quarantines, Consumer<ClientPlan> clientWriter) {
    this.state = state;
    this.quarantines = quarantines;
    this.clientWriter = clientWriter;
  }

  void verifyChange(SignedOperatorChange signedChange) throws InvalidMessageException {
    checkSequence(signedChange.getChange());
    verifySignature(signedChange);
  }

  /** Throws only for a forgery. Correct domains post copies of a change that is no longer valid. */
  void offerChange(SignedOperatorChange signedChange) throws InvalidMessageException {
    ByteString publicKey = signedChange.getChange().getDelegateKey();
    try {
      checkSequence(signedChange.getChange());
    } catch (InvalidMessageException _) {
      return;
    }
    if (!acceptedChanges.containsKey(publicKey)) {
      verifySignature(signedChange);
      acceptedChanges.put(publicKey, signedChange);
    }
  }

  /** A refused change is recorded too, so it cannot take effect later. */
  void applyAcceptedChanges() {
    for (int index = 0;
        !acceptedChanges.isEmpty() && index < state.operators.getDelegatesCount();
        index++) {
      Delegate delegate = state.operators.getDelegates(index);
      if (acceptedChanges.remove(delegate.getPublicKey()) instanceof SignedOperatorChange change) {
        applyChange(delegate, change);
        long delayMs = MIN_INTERVAL_MS + change.getChange().getSerializedSize() / BYTES_PER_MS;
        state.operators.setDelegates(
            index,
            delegate.toBuilder()
                .setSequence(state.progress.getHistoryLength())
                .setNextChangeMs(state.getActiveMs() + delayMs));
        state.changes.markGlobalStateChanged();
      }
    }
  }

  private void applyChange(Delegate delegate, SignedOperatorChange signedChange) {
    OperatorChange change = signedChange.getChange();
    OperatorChangeOutcome.Builder outcome =
        OperatorChangeOutcome.newBuilder().setChange(signedChange);
    try {
      checkFields(change);
      if (delegate.getScope() == Delegate.Scope.SCOPE_RESPONDER) {
        List<Quarantine> planned = quarantines.planQuarantines(change);
        state.addRecord(ManagementRecord.newBuilder().setOperatorChange(outcome));
        quarantines.startQuarantines(planned);
      } else {
        ClientPlan clients = new ClientPlan(ChangeContext.createContext(state));
        clients.applyRegistrarActions(change.getActionsList());
        state.addRecord(
            ManagementRecord.newBuilder()
                .setOperatorChange(outcome.addAllEnrolledClientIds(clients.enrolledIds)));
        state.operators.setRegistrarChangeCount(state.operators.getRegistrarChangeCount() + 1);
        clientWriter.accept(clients);
      }
    } catch (InvalidMessageException e) {
      state.addRecord(
          ManagementRecord.newBuilder()
              .setOperatorChange(outcome.setError(String.valueOf(e.getMessage()))));
    }
  }

  /** Readers of the history apply the other fields, such as a retention, whoever signed them. */
  private static void checkFields(OperatorChange change) throws InvalidMessageException {
    if (change.getActionsCount() == 0
        || change.toBuilder()
                .clearActions()
                .clearSequence()
                .clearExpiryMs()
                .clearDelegateKey()
                .build()
                .getSerializedSize()
            > 0) {
      throw new InvalidMessageException("a delegate's change needs actions, and takes no options");
    }
  }

  private void checkSequence(OperatorChange change) throws InvalidMessageException {
    Delegate delegate =
        Delegates.findDelegate(state.operators.getDelegatesList(), change.getDelegateKey())
            .orElseThrow(() -> new InvalidMessageException("the key is no responder or registrar"));
    if (change.getSequence() != delegate.getSequence()) {
      throw new InvalidMessageException(
          "the change has sequence %d, expected %d", change.getSequence(), delegate.getSequence());
    }
    if (state.getLogTimeMs() > change.getExpiryMs()) {
      throw new InvalidMessageException("the change expired at log time %d", change.getExpiryMs());
    }
    if (state.getActiveMs() < delegate.getNextChangeMs()) {
      throw new InvalidMessageException(
          "the key's next change is due in %d ms",
          delegate.getNextChangeMs() - state.getActiveMs());
    }
  }

  private void verifySignature(SignedOperatorChange signedChange) throws InvalidMessageException {
    OperatorChange change = signedChange.getChange();
    int maxBytes =
        Delegates.listKeys(state.operators.getDelegatesList(), Delegate.Scope.SCOPE_RESPONDER)
                .contains(change.getDelegateKey())
            ? MAX_RESPONDER_CHANGE_BYTES
            : Limits.MAX_OPERATOR_CHANGE_BYTES;
    if (signedChange.getSerializedSize() > maxBytes) {
      throw new InvalidMessageException(
          "the change has %d bytes, limit %d", signedChange.getSerializedSize(), maxBytes);
    }
    // Nobody signs the other fields, so a relaying host must not be able to enlarge them.
    if (signedChange.getSignaturesCount() != 1
        || !signedChange.getSignatures(0).getPublicKey().isEmpty()
        || !state.cluster.isValidSignature(
            change.getDelegateKey(),
            Purpose.OPERATOR_CHANGE,
            MessageDigests.hashOperatorChange(change),
            signedChange.getSignatures(0).getSignature())) {
      throw new InvalidMessageException("the change lacks the one signature of its delegate_key");
    }
  }
}
