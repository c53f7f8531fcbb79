package io.cordon.setup;

import com.google.protobuf.CodedOutputStream;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Divides a change of many clients into changes that fit in the log. */
public final class ChangeParts {
  /** Leaves room for the other fields and every operator's signature. */
  private static final int MAX_ACTION_BYTES = Limits.MAX_OPERATOR_CHANGE_BYTES - (4 << 10);

  private ChangeParts() {}

  /**
   * Returns {@code change} whole unless each action names another client, which makes the parts
   * independent.
   */
  public static List<OperatorChange> splitChange(OperatorChange change) {
    if (change.getActionsList().stream()
            .anyMatch(action -> ClientActions.findClient(action).isEmpty())
        || Set.copyOf(ChangeLedgers.listSubjects(change)).size() < change.getActionsCount()
        || ChangeLedgers.needsExactSequence(change)) {
      return List.of(change);
    }
    List<OperatorChange> parts = new ArrayList<>();
    OperatorChange.Builder part = change.toBuilder().clearActions();
    int byteCount = 0;
    for (OperatorAction action : change.getActionsList()) {
      int actionBytes =
          CodedOutputStream.computeMessageSize(OperatorChange.ACTIONS_FIELD_NUMBER, action);
      if (byteCount + actionBytes > MAX_ACTION_BYTES) {
        parts.add(part.build());
        part.clearActions();
        byteCount = 0;
      }
      part.addActions(action);
      byteCount += actionBytes;
    }
    parts.add(part.build());
    return parts;
  }
}
