package io.cordon.client.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.ShardLearners;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives the members and learners that this client uses often their session keys, and tags requests
 * for them. A key is not acknowledged: a member that lacks it verifies the signature instead.
 */
final class RequestTagger {
  /** A key is sent only after this many requests, so it saves far more than its message costs. */
  static final int REQUESTS_PER_KEY_MESSAGE = 16;

  /** A host forgets its keys when it restarts. */
  static final long KEY_REPEAT_INTERVAL_MS = 10_000;

  private static final class HostState {
    boolean keySent;
    long requestCount;
    long nextKeyMs = Long.MIN_VALUE;
  }

  private final ClientSession session;
  private final ClientEnvironment environment;
  private HostState[] hosts = new HostState[0];

  RequestTagger(ClientSession session, ClientEnvironment environment) {
    this.session = session;
    this.environment = environment;
  }

  /** The proposer gets no tag, because it always verifies the signature. */
  RequestTags createTags(
      Request request, int proposer, VerifiedState state, ShardLearners learners, long nowMs) {
    ClientSession.KeySet keySet = session.getKeySet(state.getRoster().getHostCount());
    if (hosts.length != keySet.keys().size()) {
      // Hosts store their keys by session id, so each needs its key again.
      hosts = new HostState[keySet.keys().size()];
      Arrays.setAll(hosts, _ -> new HostState());
    }
    if (!SessionKeys.getSessionRoot(request).equals(keySet.getId())) {
      return RequestTags.getDefaultInstance();
    }
    ByteString digest = MessageDigests.hashRequest(request);
    List<Integer> voterHosts = new ArrayList<>();
    state
        .getViewOfObject(request.getObject())
        .getMembersList()
        .forEach(member -> voterHosts.add(member.getHost()));
    voterHosts.addAll(learners.getCompleteHostsList());
    voterHosts.addAll(learners.getIncompleteHostsList());
    RequestTags.Builder message = RequestTags.newBuilder();
    ByteBuffer tags = ByteBuffer.allocate(voterHosts.size() * SessionKeys.TAG_BYTES);
    for (int host : voterHosts) {
      if (host != proposer && host < hosts.length && ensureKeySent(keySet, host, state, nowMs)) {
        message.addHosts(host);
        tags.put(keySet.computeTag(host, digest));
      }
    }
    return message
        .setTags(UnsafeByteOperations.unsafeWrap(tags.array(), 0, tags.position()))
        .build();
  }

  /** Counts one request, and returns whether the host has ever been sent its key. */
  private boolean ensureKeySent(
      ClientSession.KeySet keySet, int host, VerifiedState state, long nowMs) {
    HostState hostState = hosts[host];
    if (++hostState.requestCount >= REQUESTS_PER_KEY_MESSAGE && nowMs >= hostState.nextKeyMs) {
      hostState.keySent = true;
      hostState.requestCount = 0;
      hostState.nextKeyMs = nowMs + KEY_REPEAT_INTERVAL_MS;
      ClientMessage message =
          ClientMessage.newBuilder().setSessionKey(keySet.createKeyMessage(host)).build();
      environment.send(host, state.getRoster().getHost(host), message.toByteString());
    }
    return hostState.keySent;
  }
}
