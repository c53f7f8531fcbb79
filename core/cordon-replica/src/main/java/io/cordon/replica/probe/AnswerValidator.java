package io.cordon.replica.probe;

import io.cordon.execution.RequestAuthenticator;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.VoteExemption;

/** Checks the headers and exemptions with which an accused member answers. */
final class AnswerValidator {
  private final ProbeContext context;
  private final ResultHeaders resultHeaders;
  private final RequestAuthenticator authenticator;

  AnswerValidator(ProbeContext context) {
    this.context = context;
    resultHeaders = new ResultHeaders(context.host().cluster());
    authenticator = new RequestAuthenticator(context.host().cluster());
  }

  /** A witness cannot check the result. A wrong one is evidence once the requester has it. */
  boolean isValidHeader(int shard, Member accused, SignedHeader header, long renumberedHeight) {
    return header.getHeader().getShard() == shard
        && header.getSignature().getReplicaId() == accused.getReplicaId()
        && header.getSignature().getHost() == accused.getHost()
        && header.getSerializedSize() <= Limits.MAX_SIGNED_HEADER_BYTES
        && !header.getHeader().getResultsRoot().isEmpty()
        && !Views.isFutureView(context.clusterState().getGroup(shard), header.getHeader().getView())
        && !hasObsoleteView(header, renumberedHeight)
        && resultHeaders.isValidHeader(context.getRoster(), header);
  }

  /** Such a header is no evidence, and no height from {@code renumberedHeight} on has its view. */
  private boolean hasObsoleteView(SignedHeader header, long renumberedHeight) {
    GlobalState globalState = context.clusterState().getGlobalState();
    return header.getHeader().getHeight() >= renumberedHeight
        && !globalState.getTimeUnconfirmed()
        && Views.mayPrecedeRollback(globalState, header.getHeader().getView());
  }

  boolean isValidExemption(ProbedBatch probed, VoteExemption exemption) {
    Batch batch = probed.getBatch();
    if (exemption.hasOverlapping()) {
      return Reservations.areConflicting(
              probed.getReservation().getReservation(), exemption.getOverlapping().getReservation())
          && context.isValidReservation(
              batch.getShard(), batch.getProposerReplicaId(), exemption.getOverlapping());
    }
    int index = exemption.getRequestIndex();
    if (index < 0 || index >= batch.getRequestsCount()) {
      return false;
    }
    try {
      authenticator.verifyRequest(
          batch.getRequests(index), batch.getShard(), context.clusterState().getClients());
      return false;
    } catch (InvalidMessageException e) {
      return true;
    }
  }
}
