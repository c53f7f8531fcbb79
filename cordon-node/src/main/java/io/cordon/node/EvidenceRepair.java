package io.cordon.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.evidence.EvidenceRelay;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.SourceLimiter;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the evidence that exclusions list to every standby, so that a record stays exportable
 * after the standbys that corroborated it are replaced. The certified digest authenticates a copy.
 */
final class EvidenceRepair {
  private static final long FETCH_INTERVAL_MS = 1_000;
  private static final int BYTES_PER_SECOND_PER_DOMAIN = 1 << 20;
  private static final int MIN_COST_BYTES = 64 << 10;

  private final Environment environment;
  private final Storage storage;
  private final Standby standby;
  private final EvidenceRelay relay;
  private final SourceLimiter byteLimiter = new SourceLimiter(BYTES_PER_SECOND_PER_DOMAIN);
  private final Map<ByteString, StorageKey> keysByDigest = new HashMap<>();

  /** A digest from a corroborator that lied stays here; each interval has one request in all. */
  private final List<ByteString> missingDigests = new ArrayList<>();

  private int indexedChangeCount;

  EvidenceRepair(Environment environment, Standby standby, EvidenceRelay relay) {
    this.environment = environment;
    this.storage = environment.getSnapshotStorage();
    this.standby = standby;
    this.relay = relay;
  }

  void start() {
    environment.scheduleRepeating(FETCH_INTERVAL_MS, this::fetchEvidence);
  }

  @Nullable Evidence findEvidence(ByteString digest) {
    indexExclusions();
    ByteString bytes = keysByDigest.get(digest) instanceof StorageKey key ? storage.get(key) : null;
    return bytes == null
        ? relay.findEvidence(digest)
        : Messages.parseTrusted(Evidence.parser(), bytes);
  }

  void onRequest(int host, ByteString digest) {
    Roster roster = standby.getRoster();
    long nowMs = environment.getMonotonicTimeMs();
    int domain = roster.getDomainOf(host);
    if (roster.isStandby(host)
        && keysByDigest.containsKey(digest)
        && byteLimiter.tryAcquire(domain, MIN_COST_BYTES, nowMs)
        && findEvidence(digest) instanceof Evidence evidence) {
      byteLimiter.chargeTokens(domain, evidence.getSerializedSize(), nowMs);
      sendMessage(host, HistoryMessage.newBuilder().setEvidence(evidence.toByteString()));
    }
  }

  void onEvidence(ByteString bytes) {
    if (!missingDigests.isEmpty() && storage.isWritable()) {
      ByteString digest = Digests.computeDigest(Purpose.EVIDENCE, bytes);
      if (missingDigests.remove(digest)) {
        storage.put(requireNonNull(keysByDigest.get(digest)), bytes);
        storage.sync(() -> {});
      }
    }
  }

  private void fetchEvidence() {
    indexExclusions();
    if (missingDigests.isEmpty() || !standby.isListed()) {
      return;
    }
    RandomGenerator random = environment.getRandom();
    ByteString digest = missingDigests.get(random.nextInt(missingDigests.size()));
    if (relay.findEvidence(digest) instanceof Evidence evidence) {
      // The relay may have it only as a wrong root, which it can evict.
      onEvidence(evidence.toByteString());
      return;
    }
    // A former standby still has its copies.
    Roster roster = standby.getRoster();
    int host =
        random.nextBoolean() ? roster.chooseStandby(random) : random.nextInt(roster.getHostCount());
    if (roster.isActiveHost(host)) {
      sendMessage(host, HistoryMessage.newBuilder().setEvidenceDigest(digest));
    }
  }

  /** The key of a digest is its position of first occurrence in the chain, which never changes. */
  private void indexExclusions() {
    List<EpochChange> changes = standby.getChain().getChanges();
    for (; indexedChangeCount < changes.size(); indexedChangeCount++) {
      for (Domain domain : changes.get(indexedChangeCount).getMembership().getDomainsList()) {
        for (Corroborator corroborator : domain.getExclusion().getCorroboratorsList()) {
          StorageKey key = new StorageKey(Table.LISTED_EVIDENCE, 0, keysByDigest.size());
          if (keysByDigest.putIfAbsent(corroborator.getEvidenceDigest(), key) == null
              && storage.get(key) == null) {
            missingDigests.add(corroborator.getEvidenceDigest());
          }
        }
      }
    }
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    environment.getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }
}
