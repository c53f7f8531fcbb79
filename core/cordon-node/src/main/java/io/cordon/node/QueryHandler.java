package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.DrainCommand;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Refusal;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers the client calls that are not requests to a shard, within a budget of reply bytes. */
final class QueryHandler {
  /** It takes 512 addresses to exhaust the host's budget for occasional queries. */
  private static final int OCCASIONAL_BYTES_PER_SECOND = 32 << 10;

  private static final int BULK_BYTES_PER_SECOND = 4 << 20;

  private final HostContext context;

  private final Standby standby;
  private final StateRelay stateRelay;
  private final DataQueries dataQueries;
  private final EvidenceRepair evidenceRepair;
  private final DrainController drain;
  private final Supplier<HostStatus> statusSupplier;
  private final Consumer<Payload> submitter;
  private final List<QueryBudget> budgets;

  QueryHandler(
      HostContext context,
      Standby standby,
      StateRelay stateRelay,
      DataQueries dataQueries,
      EvidenceRepair evidenceRepair,
      DrainController drain,
      Supplier<HostStatus> statusSupplier,
      Consumer<Payload> submitter) {
    this.context = context;

    this.standby = standby;
    this.stateRelay = stateRelay;
    this.dataQueries = dataQueries;
    this.evidenceRepair = evidenceRepair;
    this.drain = drain;
    this.statusSupplier = statusSupplier;
    this.submitter = submitter;
    long nowMs = context.environment().getMonotonicTimeMs();
    this.budgets =
        List.of(
            new QueryBudget(OCCASIONAL_BYTES_PER_SECOND, nowMs),
            new QueryBudget(BULK_BYTES_PER_SECOND, nowMs));
  }

  void answerCall(ClientConnection connection, ClientMessage call) {
    long nowMs = context.environment().getMonotonicTimeMs();
    long sourceId = connection.getSourceId();
    for (QueryBudget budget : budgets) {
      if (budget.tryAdmitQuery(sourceId, call, nowMs)) {
        if (call.hasBackupQuery()) {
          // A refusal is small, and only an authorized client gets more, so no size is charged.
          dataQueries.answerBackupQuery(
              call.getBackupQuery(), answer -> connection.send(encodeReply(call, answer)));
          return;
        }
        if (call.hasChangeQuery()) {
          dataQueries.answerChangeQuery(
              call.getChangeQuery(), answer -> connection.send(encodeReply(call, answer)));
          return;
        }
        Consumer<ManagerMessage.Builder> replier =
            answer -> {
              ByteString reply = encodeReply(call, answer);
              budget.chargeReply(
                  sourceId, call, reply.size(), context.environment().getMonotonicTimeMs());
              connection.send(reply);
            };
        if (call.hasStateQuery() && standby.isFormerStandby()) {
          stateRelay.relayQuery(
              call.getStateQuery(),
              state -> replier.accept(ManagerMessage.newBuilder().setState(state)));
        } else {
          replier.accept(createReply(call));
        }
        return;
      }
    }
    connection.send(
        createRefusal(RefusalReason.REFUSAL_REASON_RATE_LIMITED, "the query budget is exhausted")
            .setCallId(call.getCallId())
            .build()
            .toByteString());
  }

  /** Replaces a reply that the transport would drop with a refusal that names the limit. */
  static ByteString encodeReply(ClientMessage call, ManagerMessage.Builder answer) {
    ManagerMessage reply = answer.setCallId(call.getCallId()).build();
    int maxBytes = Channel.CLIENT.getMaxMessageBytes();
    if (reply.getSerializedSize() <= maxBytes) {
      return reply.toByteString();
    }
    String detail =
        "the reply has %d bytes, expected at most %d"
            .formatted(reply.getSerializedSize(), maxBytes);
    return encodeReply(call, createRefusal(RefusalReason.REFUSAL_REASON_UNAVAILABLE, detail));
  }

  private ManagerMessage.Builder createReply(ClientMessage call) {
    ManagerMessage.Builder reply = ManagerMessage.newBuilder();
    if (call.hasHostQuery()) {
      return reply.setHostStatus(
          statusSupplier.get().toBuilder()
              .addAllGroupTransitions(standby.listGroupTransitions())
              .setMissingRecordCount(
                  standby.countMissingRecords() + evidenceRepair.countIncompleteExclusions()));
    }
    if (call.hasDrainCommand()) {
      return applyDrainCommand(call.getDrainCommand());
    }
    if (call.hasEvidenceQuery()) {
      return dataQueries.answerEvidenceQuery(call.getEvidenceQuery());
    }
    if (!standby.isListed()) {
      return createRefusal(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "the host is not a standby");
    }
    return switch (call.getCallCase()) {
      case STATE_QUERY -> {
        CertifiedState state = standby.findCertifiedState(call.getStateQuery());
        yield state != null
            ? reply.setState(state)
            : createRefusal(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "no commit is certified yet");
      }
      case HISTORY_QUERY -> reply.setHistory(standby.answerHistoryQuery(call.getHistoryQuery()));
      case OPERATOR_CHANGE -> submitOperatorChange(call.getOperatorChange());
      default -> createRefusal(RefusalReason.REFUSAL_REASON_INVALID, "the call type is unknown");
    };
  }

  private ManagerMessage.Builder submitOperatorChange(SignedOperatorChange change) {
    try {
      standby.verifyOperatorChange(change);
    } catch (InvalidMessageException e) {
      return createRefusal(RefusalReason.REFUSAL_REASON_INVALID, String.valueOf(e.getMessage()));
    }
    submitter.accept(Payload.newBuilder().addOperatorChanges(change).build());
    return ManagerMessage.newBuilder().setAccepted(true);
  }

  private ManagerMessage.Builder applyDrainCommand(DrainCommand command) {
    try {
      drain.applyCommand(command);
      return ManagerMessage.newBuilder().setAccepted(true);
    } catch (InvalidMessageException e) {
      return createRefusal(
          RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC, String.valueOf(e.getMessage()));
    }
  }

  static ManagerMessage.Builder createRefusal(RefusalReason reason, String detail) {
    return ManagerMessage.newBuilder()
        .setRefusal(Refusal.newBuilder().setReason(reason).setDetail(detail));
  }
}
