package io.cordon.cluster.operator;

import io.cordon.cluster.state.ClusterState;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.OperatorAction;
import java.util.ArrayList;
import java.util.List;

/** The delegates after an operator change, and the quarantines that it lifts. */
final class DelegatePlan {
  final List<Delegate> delegates;
  final List<String> liftedNames = new ArrayList<>();
  private final ChangeContext context;

  DelegatePlan(ChangeContext context) {
    this.context = context;
    delegates = new ArrayList<>(context.globalState().getDelegatesList());
  }

  /** A quarantine can expire after the preparation, so a lift without one is no error. */
  void applyAction(OperatorAction action) throws InvalidMessageException {
    if (!ProtocolFeature.DELEGATES.isEnabled(context.globalState())) {
      throw new InvalidMessageException("the action is empty or unknown");
    }
    switch (action.getActionCase()) {
      case SET_RESPONDERS -> setKeys(action.getSetResponders(), Delegate.Scope.SCOPE_RESPONDER);
      case SET_REGISTRARS -> setKeys(action.getSetRegistrars(), Delegate.Scope.SCOPE_REGISTRAR);
      case LIFT_QUARANTINE -> liftedNames.add(action.getLiftQuarantine());
      default -> throw new InvalidMessageException("only a responder key can quarantine");
    }
  }

  private void setKeys(DelegateKeys keys, Delegate.Scope scope) throws InvalidMessageException {
    delegates.removeIf(delegate -> delegate.getScope() == scope);
    Delegates.createDelegates(keys, scope).forEach(delegates::add);
    GenesisValidator.validateDelegates(delegates);
  }

  /** A key that returns gets a sequence above all its earlier ones, so none can be replayed. */
  void applyToState(ClusterState state) {
    List<Delegate> previous = List.copyOf(state.operators.getDelegatesList());
    state.operators.clearDelegates();
    for (Delegate delegate : delegates) {
      state.operators.addDelegates(
          Delegates.findDelegate(previous, delegate.getPublicKey())
              .filter(other -> other.getScope() == delegate.getScope())
              .orElse(delegate.toBuilder().setSequence(state.progress.getHistoryLength()).build()));
    }
  }
}
