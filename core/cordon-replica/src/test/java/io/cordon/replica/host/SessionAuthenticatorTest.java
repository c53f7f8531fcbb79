package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SessionKey;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.SessionAuthenticator.Verdict;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Host 0 is under test. Client 0 has signed one request, with deadline 0, that names the session.
 */
class SessionAuthenticatorTest {
  private static final ByteString SECRET = ByteString.copyFromUtf8("secret");
  private static final ByteString OWN_KEY = SessionKeys.deriveKey(SECRET, 0);
  private static final ByteString PEER_KEY = SessionKeys.deriveKey(SECRET, 1);
  private static final MerkleTree TREE =
      new MerkleTree(List.of(SessionKeys.hashKey(0, OWN_KEY), SessionKeys.hashKey(1, PEER_KEY)));

  private final TestCluster cluster = TestCluster.newBuilder().build();
  private final SessionAuthenticator sessions =
      new SessionAuthenticator(0, new RequestAuthenticator(cluster.getIdentity()));
  private ClientDirectory clients =
      new ClientDirectory(cluster.getGenesis(), cluster.getIdentity().getInitialConfig());

  @BeforeEach
  void authorizeSession() throws InvalidMessageException {
    sessions.acceptKey(createKeyMessage(OWN_KEY, 0));
    assertThat(authenticateRequest(signRequest(0, 0), OWN_KEY)).isEqualTo(Verdict.SIGNATURES);
  }

  @Test
  void aTagReplacesTheSignatureCheckUntilTheGrantEnds() {
    long lastDeadlineMs = SessionAuthenticator.GRANT_LIFETIME_MS;
    long verificationCount = cluster.getIdentity().getVerificationCount();
    assertThat(authenticateRequest(signRequest(0, lastDeadlineMs), OWN_KEY))
        .isEqualTo(Verdict.TAGS);
    assertThat(cluster.getIdentity().getVerificationCount()).isEqualTo(verificationCount);

    assertThat(authenticateRequest(forgeRequest(0, lastDeadlineMs + 1), OWN_KEY))
        .isEqualTo(Verdict.NOT_AUTHENTIC);
  }

  @Test
  void anAnnotatedRequestUsesTheGrantOfItsSession() {
    Request annotated =
        signRequest(0, 1).getRequest().toBuilder()
            .setSessionId(TREE.getRoot().concat(PEER_KEY))
            .build();
    assertThat(authenticateRequest(cluster.signRequest(annotated), OWN_KEY))
        .isEqualTo(Verdict.TAGS);
  }

  @Test
  void aWrongTagFallsBackToTheSignature() {
    assertThat(authenticateRequest(signRequest(0, 1), PEER_KEY)).isEqualTo(Verdict.SIGNATURES);
  }

  @Test
  void anotherMemberCannotForgeWithItsOwnKey() throws InvalidMessageException {
    sessions.acceptKey(createKeyMessage(PEER_KEY, 1));
    sessions.acceptKey(createKeyMessage(PEER_KEY, 0));
    assertThat(authenticateRequest(forgeRequest(0, 1), PEER_KEY)).isEqualTo(Verdict.NOT_AUTHENTIC);
    assertThat(authenticateRequest(signRequest(0, 1), OWN_KEY)).isEqualTo(Verdict.TAGS);
  }

  @Test
  void aSessionCannotActForAClientThatHasNotSignedIt() {
    assertThat(authenticateRequest(forgeRequest(1, 1), OWN_KEY)).isEqualTo(Verdict.NOT_AUTHENTIC);
    assertThat(authenticateRequest(forgeRequest(1, 2), OWN_KEY)).isEqualTo(Verdict.NOT_AUTHENTIC);
  }

  @Test
  void revokingOrReplacingTheClientKeyEndsTheGrant() {
    Client client = cluster.getGenesis().getClients(0);
    ByteString otherPublicKey = cluster.getGenesis().getClients(1).getPublicKey();
    for (Client.Builder changed :
        List.of(
            client.toBuilder().setRevoked(true), client.toBuilder().setPublicKey(otherPublicKey))) {
      clients =
          new ClientDirectory(
              cluster.getGenesis(),
              ExecutionConfig.newBuilder().addClientOverrides(changed).build());
      assertThat(authenticateRequest(signRequest(0, 1), OWN_KEY)).isEqualTo(Verdict.NOT_AUTHENTIC);
    }
  }

  @Test
  void aPreviousKeyAndItsGrantAreValidUpToItsExpiry() {
    Client.Builder rotated = cluster.getGenesis().getClients(0).toBuilder();
    rotated
        .setPreviousPublicKey(rotated.getPublicKey())
        .setPreviousKeyExpiryMs(100)
        .setPublicKey(cluster.getGenesis().getClients(1).getPublicKey());
    clients =
        new ClientDirectory(
            cluster.getGenesis(), ExecutionConfig.newBuilder().addClientOverrides(rotated).build());

    assertThat(authenticateRequest(signRequest(0, 99), PEER_KEY)).isEqualTo(Verdict.SIGNATURES);
    assertThat(authenticateRequest(signRequest(0, 100), OWN_KEY)).isEqualTo(Verdict.TAGS);
    assertThat(authenticateRequest(signRequest(0, 101), OWN_KEY)).isEqualTo(Verdict.NOT_AUTHENTIC);
    SignedRequest.Builder withNewKey = signRequest(0, 101).toBuilder();
    withNewKey.setSignature(
        cluster
            .createClientSigner(1)
            .signDigest(Purpose.REQUEST, MessageDigests.hashRequest(withNewKey.getRequest())));
    assertThat(authenticateRequest(withNewKey.build(), OWN_KEY)).isEqualTo(Verdict.SIGNATURES);
  }

  @Test
  void aKeyOfTheWrongSizeIsRejected() {
    assertThatThrownBy(() -> sessions.acceptKey(createKeyMessage(ByteString.EMPTY, 0)))
        .isInstanceOf(InvalidMessageException.class);
  }

  private static SessionKey createKeyMessage(ByteString key, int leafIndex) {
    return SessionKey.newBuilder().setKey(key).setPath(TREE.createPath(leafIndex)).build();
  }

  private SignedRequest signRequest(int client, long deadlineMs) {
    return cluster.signRequest(
        Request.newBuilder()
            .setClient(client)
            .setRequestId(Digests.encodeLong(deadlineMs))
            .setDeadlineMs(deadlineMs)
            .setSessionId(TREE.getRoot())
            .build());
  }

  private SignedRequest forgeRequest(int client, long deadlineMs) {
    return signRequest(client, deadlineMs).toBuilder()
        .setSignature(ByteString.copyFrom(new byte[64]))
        .build();
  }

  private Verdict authenticateRequest(SignedRequest request, ByteString key) {
    byte[] tag = SessionKeys.computeTag(key, MessageDigests.hashRequest(request.getRequest()));
    return sessions.authenticateBatch(
        Batch.newBuilder().addRequests(request).build(),
        ByteString.copyFrom(tag),
        clients,
        () -> {});
  }
}
