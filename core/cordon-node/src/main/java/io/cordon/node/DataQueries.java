package io.cordon.node;

import static io.cordon.node.QueryHandler.createRefusal;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BackupQuery;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ChangeQuery;
import io.cordon.protocol.proto.ChangeRequest;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.EvidenceQuery;
import io.cordon.protocol.proto.EvidenceRequest;
import io.cordon.protocol.proto.HeadAttestation;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.ReplicaHost;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the queries that reveal request data or fence a member. Each needs a role. */
final class DataQueries {
  private final HostContext context;
  private final LocalClusterState clusterState;
  private final StateProofCopy proofs;
  private final EvidenceRepair evidenceCopies;
  private final ReplicaHost replicas;

  DataQueries(
      HostContext context,
      LocalClusterState clusterState,
      StateProofCopy proofs,
      EvidenceRepair evidenceCopies,
      ReplicaHost replicas) {
    this.context = context;
    this.clusterState = clusterState;
    this.proofs = proofs;
    this.evidenceCopies = evidenceCopies;
    this.replicas = replicas;
  }

  ManagerMessage.Builder answerEvidenceQuery(EvidenceQuery query) {
    EvidenceRequest request = query.getRequest();
    Credentials credentials =
        new Credentials(
            request.getClient(),
            request.getHost(),
            request.getDeadlineMs(),
            request,
            query.getSignature());
    if (findRefusal(
            findClients(/* readsCopies= */ false),
            credentials,
            Purpose.EVIDENCE_REQUEST,
            Role.ROLE_AUDIT)
        instanceof ManagerMessage.Builder refusal) {
      return refusal;
    }
    return evidenceCopies.findEvidence(request.getEvidenceDigest()) instanceof Evidence evidence
        ? ManagerMessage.newBuilder().setEvidence(evidence)
        : createRefusal(RefusalReason.REFUSAL_REASON_NOT_FOUND, "no evidence has that digest");
  }

  /** Calls {@code replier} at most once, and for a chunk only after this method has returned. */
  void answerBackupQuery(BackupQuery query, Consumer<ManagerMessage.Builder> replier) {
    BackupRequest request = query.getRequest();
    Credentials credentials =
        new Credentials(
            request.getClient(),
            request.getHost(),
            request.getDeadlineMs(),
            request,
            query.getSignature());
    ClientDirectory clients = findClients(/* readsCopies= */ !request.hasFailedShard());
    if (findRefusal(clients, credentials, Purpose.BACKUP_REQUEST, selectRole(clients, request))
        instanceof ManagerMessage.Builder refusal) {
      replier.accept(refusal);
    } else if (request.hasFailedShard()) {
      replier.accept(
          ManagerMessage.newBuilder()
              .setHostStatus(replicas.prepareRecovery(request.getFailedShard())));
    } else if (request.hasOfferedShard()) {
      replier.accept(
          ManagerMessage.newBuilder()
              .setStateOffers(
                  replicas
                      .getLocalStates()
                      .listOffers(request.getOfferedShard(), request.getOfferedObject())));
    } else if (!request.hasChunk()) {
      replier.accept(
          proofs.findStateProof(query.getKnownEpoch()) instanceof StateProof proof
              ? ManagerMessage.newBuilder().setStateProof(proof)
              : createRefusal(
                  RefusalReason.REFUSAL_REASON_UNAVAILABLE, "no commit is certified yet"));
    } else if (!replicas.exportBackupChunk(
        request.getClient(),
        request.getChunk(),
        chunk ->
            replier.accept(
                chunk.isEmpty()
                    ? createRefusal(
                        RefusalReason.REFUSAL_REASON_NOT_FOUND,
                        "the host cannot read that checkpoint")
                    : ManagerMessage.newBuilder().setBackupChunk(chunk)))) {
      replier.accept(
          createRefusal(
              RefusalReason.REFUSAL_REASON_NOT_FOUND, "the host does not have that checkpoint"));
    }
  }

  /** Calls {@code replier} at most once, possibly after this method has returned. */
  void answerChangeQuery(ChangeQuery query, Consumer<ManagerMessage.Builder> replier) {
    ChangeRequest request = query.getRequest();
    Credentials credentials =
        new Credentials(
            request.getClient(),
            request.getHost(),
            request.getDeadlineMs(),
            request,
            query.getSignature());
    if (findRefusal(
            findClients(/* readsCopies= */ false),
            credentials,
            Purpose.CHANGE_REQUEST,
            Role.ROLE_CHANGEFEED)
        instanceof ManagerMessage.Builder refusal) {
      replier.accept(refusal);
      return;
    }
    if (request.getAttestsHead()) {
      replicas
          .getLocalStates()
          .readLastBlock(
              request.getClient(),
              request.getPath().getObject(),
              head ->
                  replier.accept(
                      head.map(this::signHead)
                          .orElseGet(
                              () ->
                                  createRefusal(
                                      RefusalReason.REFUSAL_REASON_NOT_FOUND,
                                      "the host has no state of that object"))));
      return;
    }
    replicas.readChanges(
        request.getClient(),
        request.getPath(),
        blocks ->
            replier.accept(
                blocks
                    .map(ManagerMessage.newBuilder()::setChangeBlocks)
                    .orElseGet(
                        () ->
                            createRefusal(
                                RefusalReason.REFUSAL_REASON_UNAVAILABLE,
                                "the host is busy or catching up, or cannot read its change files"))));
  }

  private ManagerMessage.Builder signHead(ChangePath head) {
    ByteString digest = Digests.computeDigest(Purpose.CHANGE_HEAD, head);
    return ManagerMessage.newBuilder()
        .setHeadAttestation(
            HeadAttestation.newBuilder()
                .setHost(context.host())
                .setHead(head)
                .setSignature(context.signer().signDigest(Purpose.CHANGE_HEAD, digest)));
  }

  /** An archive needs the state proof, which lists the clients and holds no request data. */
  private static Role selectRole(@Nullable ClientDirectory clients, BackupRequest request) {
    boolean readsProof =
        !request.hasFailedShard() && !request.hasOfferedShard() && !request.hasChunk();
    return readsProof
            && clients != null
            && clients.findActiveClient(request.getClient()) instanceof Client client
            && client.getRolesList().contains(Role.ROLE_CHANGEFEED)
        ? Role.ROLE_CHANGEFEED
        : Role.ROLE_BACKUP;
  }

  private record Credentials(
      int client, int host, long deadlineMs, MessageLite request, ByteString signature) {}

  /** A host whose domain has lost its standbys gets no feed, and may have a shard's last copy. */
  private @Nullable ClientDirectory findClients(boolean readsCopies) {
    if (clusterState.isInitialized()) {
      return clusterState.getClients();
    }
    return readsCopies ? replicas.loadStoredClients() : null;
  }

  /**
   * The caller chooses the deadline, and log time stands still during an outage. Without a feed,
   * nothing shows that a rotation's overlap still lasts.
   */
  private long getKeyCheckTimeMs(Credentials credentials) {
    return clusterState.isInitialized()
        ? Math.max(credentials.deadlineMs(), context.environment().getWallTimeMs())
        : Long.MAX_VALUE;
  }

  private ManagerMessage.@Nullable Builder findRefusal(
      @Nullable ClientDirectory clients, Credentials credentials, Purpose purpose, Role role) {
    if (clients == null) {
      return createRefusal(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "the host has no state yet");
    }
    Client client = clients.findActiveClient(credentials.client());
    ByteString digest = Digests.computeDigest(purpose, credentials.request());
    if (client == null
        || credentials.host() != context.host()
        || credentials.deadlineMs() < clusterState.getLogTimeMs()
        || ClientDirectory.listValidKeys(client, getKeyCheckTimeMs(credentials)).stream()
            .noneMatch(
                key ->
                    context
                        .cluster()
                        .isValidSignature(key, purpose, digest, credentials.signature()))) {
      return createRefusal(
          RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC,
          "the query is expired, or not signed for this host by an enrolled client");
    }
    String roleName = role.name().replace("ROLE_", "").toLowerCase(Locale.ROOT);
    return client.getRolesList().contains(role)
        ? null
        : createRefusal(
            RefusalReason.REFUSAL_REASON_FORBIDDEN,
            "client " + client.getName() + " does not have the " + roleName + " role");
  }
}
