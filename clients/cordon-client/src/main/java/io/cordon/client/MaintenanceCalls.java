package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.BackupQuery;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ChangeQuery;
import io.cordon.protocol.proto.ChangeRequest;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.DrainCommand;
import io.cordon.protocol.proto.DrainInstruction;
import io.cordon.protocol.proto.HeadAttestation;
import io.cordon.protocol.proto.HostQuery;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.ManagerMessage.ReplyCase;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.StateOffers;
import io.cordon.protocol.proto.StateProof;
import java.io.IOException;
import java.util.List;

/** Signed calls, most to one host. A failure names the host and its reason. It is thread-safe. */
public final class MaintenanceCalls {
  /** The slowest supported link, 512 kbit/s. A backup's four parallel chunks then take 33 s. */
  public static final int MIN_BYTES_PER_MS = 64;

  private static final long CALL_TIMEOUT_MS = 5_000;
  private static final long QUERY_LIFETIME_MS = 10_000;

  private final ClusterQueries queries;

  MaintenanceCalls(ClusterQueries queries) {
    this.queries = queries;
  }

  /**
   * Returns {@code state}, or that of a later epoch, once as many domains as end its epoch report
   * no later one. After f has risen, hostile domains alone can certify a state of an earlier epoch.
   */
  public VerifiedState confirmEpoch(VerifiedState state, long timeoutMs) throws IOException {
    return queries.confirmEpoch(state, new Deadline(timeoutMs));
  }

  /** Starts or ends a drain. {@code privateKey} is the host's own or an operator's. */
  public void setDraining(int host, boolean draining, Signer signer) throws IOException {
    long nonce =
        callHost(
                host,
                ClientMessage.newBuilder().setHostQuery(HostQuery.getDefaultInstance()),
                ReplyCase.HOST_STATUS)
            .getHostStatus()
            .getDrainNonce();
    DrainInstruction instruction =
        DrainInstruction.newBuilder().setHost(host).setNonce(nonce).setDraining(draining).build();
    ByteString signature =
        signer.signDigest(
            Purpose.DRAIN_INSTRUCTION,
            Digests.computeDigest(Purpose.DRAIN_INSTRUCTION, instruction));
    callHost(
        host,
        ClientMessage.newBuilder()
            .setDrainCommand(
                DrainCommand.newBuilder().setInstruction(instruction).setSignature(signature)),
        ReplyCase.ACCEPTED);
  }

  /** Signs and submits a responder's or registrar's change. The result has only its record. */
  public History submitDelegatedChange(
      List<OperatorAction> actions, ByteString publicKey, Signer signer, long timeoutMs)
      throws IOException {
    return new DelegatedChangeSubmitter(queries, publicKey, signer)
        .submitActions(actions, new Deadline(timeoutMs));
  }

  /** Returns a standby's latest certified cluster state. The caller verifies it. */
  public StateProof fetchStateProof(int host, ClientKey backupKey, long knownEpoch)
      throws IOException {
    ClientMessage.Builder call = signBackupQuery(host, backupKey, BackupRequest.newBuilder());
    call.getBackupQueryBuilder().setKnownEpoch(knownEpoch);
    return callHost(host, call, ReplyCase.STATE_PROOF).getStateProof();
  }

  /** Returns a chunk of a checkpoint's state from a member. The caller verifies it. */
  public ByteString fetchChunk(int host, ClientKey backupKey, BackupChunk chunk)
      throws IOException {
    return callHost(
            host,
            signBackupQuery(host, backupKey, BackupRequest.newBuilder().setChunk(chunk)),
            ReplyCase.BACKUP_CHUNK)
        .getBackupChunk();
  }

  /** Fences the host's member of {@code shard} if that has failed, and returns its results. */
  public HostStatus prepareRecovery(int host, ClientKey backupKey, int shard) throws IOException {
    return callHost(
            host,
            signBackupQuery(host, backupKey, BackupRequest.newBuilder().setFailedShard(shard)),
            ReplyCase.HOST_STATUS)
        .getHostStatus();
  }

  /** Returns the shard states with {@code object} that the host claims to have. */
  public StateOffers fetchStateOffers(int host, ClientKey backupKey, int shard, int object)
      throws IOException {
    return callHost(
            host,
            signBackupQuery(
                host,
                backupKey,
                BackupRequest.newBuilder().setOfferedShard(shard).setOfferedObject(object)),
            ReplyCase.STATE_OFFERS)
        .getStateOffers();
  }

  /** Returns the start of {@code path}, as far as the host has it. The caller verifies it. */
  public ChangeBlocks fetchChangeBlocks(int host, ClientKey changefeedKey, ChangePath path)
      throws IOException {
    ChangeQuery query =
        changefeedKey.signChangeQuery(host, queries.getLogTimeMs() + QUERY_LIFETIME_MS, path);
    return callHost(host, ClientMessage.newBuilder().setChangeQuery(query), ReplyCase.CHANGE_BLOCKS)
        .getChangeBlocks();
  }

  /** Returns the host's signed claim about the object's last block. The caller verifies it. */
  public HeadAttestation fetchHeadAttestation(int host, ClientKey changefeedKey, int object)
      throws IOException {
    ChangeQuery query =
        changefeedKey.signChangeQuery(
            host,
            queries.getLogTimeMs() + QUERY_LIFETIME_MS,
            ChangeRequest.newBuilder()
                .setPath(ChangePath.newBuilder().setObject(object))
                .setAttestsHead(true));
    return callHost(
            host, ClientMessage.newBuilder().setChangeQuery(query), ReplyCase.HEAD_ATTESTATION)
        .getHeadAttestation();
  }

  /** Returns the standbys of the newest known membership in random order. */
  public List<Integer> shuffleStandbys() {
    return queries.shuffleStandbys();
  }

  /** Returns the bytes that {@code host} has sent so far, including incomplete replies. */
  public long getReceivedBytes(int host) {
    return queries.getReceivedBytes(host);
  }

  private ClientMessage.Builder signBackupQuery(
      int host, ClientKey key, BackupRequest.Builder request) {
    request
        .setClient(key.clientId())
        .setHost(host)
        .setDeadlineMs(queries.getLogTimeMs() + QUERY_LIFETIME_MS);
    ByteString digest = Digests.computeDigest(Purpose.BACKUP_REQUEST, request.build());
    return ClientMessage.newBuilder()
        .setBackupQuery(
            BackupQuery.newBuilder()
                .setRequest(request)
                .setSignature(key.signer().signDigest(Purpose.BACKUP_REQUEST, digest)));
  }

  private ManagerMessage callHost(int host, ClientMessage.Builder call, ReplyCase expectedReply)
      throws IOException {
    if (!queries.getRoster().isKnownHost(host)) {
      throw new IOException("host " + host + " is not in the known membership");
    }
    try {
      return queries.downloadFromHost(host, call, expectedReply, new Deadline(CALL_TIMEOUT_MS));
    } catch (InvalidMessageException e) {
      throw new IOException(queries.describeError(host, e), e);
    }
  }
}
