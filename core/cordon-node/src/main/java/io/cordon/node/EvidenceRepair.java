package io.cordon.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.evidence.EvidenceRelay;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.RecordVerifier;
import io.cordon.execution.ServiceResolver;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Corroborator;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the evidence that exclusions list to every current and former standby, so that a record
 * stays exportable after the standbys that corroborated it are replaced. The certified digest
 * authenticates a copy.
 */
final class EvidenceRepair {
  private static final long FETCH_INTERVAL_MS = 1_000;
  private static final int BYTES_PER_SECOND_PER_DOMAIN = 1 << 20;
  private static final int MIN_COST_BYTES = 64 << 10;

  /** The exclusion of {@code domain} that starts {@code epoch}, and the digests that it lists. */
  private record ListedExclusion(
      int epoch, int domain, List<ByteString> digests, Set<ByteString> invalidDigests) {}

  private enum Validity {
    VALID,
    INVALID,
    UNDECIDED
  }

  private final Environment environment;
  private final RecordVerifier verifier;
  private final Storage storage;
  private final Standby standby;
  private final EvidenceRelay relay;
  private final Quota byteLimiter = new Quota(BYTES_PER_SECOND_PER_DOMAIN);
  private final Map<ByteString, StorageKey> keysByDigest = new HashMap<>();

  /** A digest from a corroborator that lied stays here; each interval has one request in all. */
  private final List<ByteString> missingDigests = new ArrayList<>();

  /** Has a key for each digest without a durable copy. */
  private final Map<ByteString, CopySources> sourcesByDigest = new HashMap<>();

  /** The exclusions for which no durable copy is known to be valid evidence. */
  private final List<ListedExclusion> incompleteExclusions = new ArrayList<>();

  private final Map<Integer, Exclusion> exclusionsByDomain = new HashMap<>();
  private boolean verifying;
  private int indexedChangeCount;

  EvidenceRepair(
      HostContext context, Standby standby, EvidenceRelay relay, ServiceResolver services) {
    this.environment = context.environment();
    this.verifier = new RecordVerifier(context.cluster(), services);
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
    try {
      return bytes == null ? relay.findEvidence(digest) : EvidenceVerifier.parseEvidence(bytes);
    } catch (InvalidMessageException e) {
      // A corroborator can list the digest of any bytes.
      return null;
    }
  }

  void onRequest(int host, ByteString digest) {
    Roster roster = standby.getRoster();
    long nowMs = environment.getMonotonicTimeMs();
    int domain = roster.getDomainOf(host);
    if (!keysByDigest.containsKey(digest)
        || !byteLimiter.tryAcquire(domain, MIN_COST_BYTES, nowMs)
        || !standby.getChain().listStandbysOfAllEpochs(domain).contains(host)) {
      return;
    }
    if (findEvidence(digest) instanceof Evidence evidence) {
      byteLimiter.chargeTokens(domain, evidence.getSerializedSize(), nowMs);
      sendMessage(host, HistoryMessage.newBuilder().setEvidence(evidence.toByteString()));
    } else {
      sendMessage(host, HistoryMessage.newBuilder().setMissingEvidenceDigest(digest));
    }
  }

  void onMissingCopy(int host, ByteString digest) {
    if (sourcesByDigest.get(digest) instanceof CopySources sources) {
      sources.recordMissingCopy(host);
    }
  }

  /** Counts the exclusions whose evidence this host lacks and another host may have. */
  long countIncompleteExclusions() {
    indexExclusions();
    return incompleteExclusions.isEmpty() || !storesCopies()
        ? 0
        : incompleteExclusions.stream()
            .filter(exclusion -> exclusion.digests().stream().anyMatch(this::isRecoverable))
            .count();
  }

  private boolean isRecoverable(ByteString digest) {
    return sourcesByDigest.get(digest) instanceof CopySources sources
        && !sources.isLost(standby.getChain());
  }

  private boolean storesCopies() {
    return standby.isListed() || standby.isFormerStandby();
  }

  void onEvidence(ByteString bytes) {
    if (!missingDigests.isEmpty() && storage.isWritable()) {
      ByteString digest = Digests.computeDigest(Purpose.EVIDENCE, bytes);
      if (missingDigests.remove(digest)) {
        storage.put(requireNonNull(keysByDigest.get(digest)), bytes);
        storage.sync(
            () -> {
              sourcesByDigest.remove(digest);
              verifyCopies();
            });
      }
    }
  }

  private void fetchEvidence() {
    indexExclusions();
    verifyCopies();
    if (missingDigests.isEmpty() || !storesCopies()) {
      return;
    }
    RandomGenerator random = environment.getRandom();
    List<ByteString> requiredDigests =
        incompleteExclusions.stream()
            .flatMap(exclusion -> exclusion.digests().stream())
            .filter(this::isRecoverable)
            .toList();
    List<ByteString> digests = requiredDigests.isEmpty() ? missingDigests : requiredDigests;
    ByteString digest = digests.get(random.nextInt(digests.size()));
    if (relay.findEvidence(digest) instanceof Evidence evidence) {
      // The relay may have it only as a wrong root, which it can evict.
      onEvidence(evidence.toByteString());
      return;
    }
    sendMessage(
        CopySources.chooseSource(standby.getChain(), random),
        HistoryMessage.newBuilder().setEvidenceDigest(digest));
  }

  /**
   * A corroborator can lie about its digest, so an exclusion is complete with all copies or with
   * one that verifies.
   */
  private void verifyCopies() {
    incompleteExclusions.removeIf(
        exclusion -> exclusion.digests().stream().noneMatch(sourcesByDigest::containsKey));
    if (verifying || incompleteExclusions.isEmpty()) {
      return;
    }
    RandomGenerator random = environment.getRandom();
    ListedExclusion exclusion =
        incompleteExclusions.get(random.nextInt(incompleteExclusions.size()));
    List<ByteString> digests =
        exclusion.digests().stream()
            .filter(
                digest ->
                    !sourcesByDigest.containsKey(digest)
                        && !exclusion.invalidDigests().contains(digest))
            .toList();
    if (digests.isEmpty()) {
      return;
    }
    ByteString digest = digests.get(random.nextInt(digests.size()));
    ByteString bytes = requireNonNull(storage.get(requireNonNull(keysByDigest.get(digest))));
    EpochChain chain = standby.getChain().getPrefix(exclusion.epoch());
    verifying = true;
    environment.compute(
        () -> verifyCopy(chain, exclusion.domain(), bytes),
        validity -> {
          verifying = false;
          if (validity == Validity.VALID) {
            incompleteExclusions.remove(exclusion);
          } else if (validity == Validity.INVALID) {
            exclusion.invalidDigests().add(digest);
          }
        });
  }

  /** Runs off the event loop. */
  private Validity verifyCopy(EpochChain chain, int domain, ByteString bytes) {
    try {
      verifier.verifyExclusion(chain, domain, EvidenceVerifier.parseEvidence(bytes));
      return Validity.VALID;
    } catch (InvalidMessageException e) {
      return String.valueOf(e.getMessage()).startsWith(RecordVerifier.UNDECIDED_PREFIX)
          ? Validity.UNDECIDED
          : Validity.INVALID;
    }
  }

  /** The key of a digest is its position of first occurrence in the chain, which never changes. */
  private void indexExclusions() {
    List<EpochChange> changes = standby.getChain().getChanges();
    for (; indexedChangeCount < changes.size(); indexedChangeCount++) {
      List<Domain> domains = changes.get(indexedChangeCount).getMembership().getDomainsList();
      for (int domain = 0; domain < domains.size(); domain++) {
        Exclusion exclusion = domains.get(domain).getExclusion();
        if (!exclusion.equals(exclusionsByDomain.put(domain, exclusion))) {
          List<ByteString> digests =
              exclusion.getCorroboratorsList().stream()
                  .map(Corroborator::getEvidenceDigest)
                  .distinct()
                  .toList();
          digests.forEach(this::indexDigest);
          if (digests.stream().anyMatch(sourcesByDigest::containsKey)) {
            incompleteExclusions.add(
                new ListedExclusion(indexedChangeCount + 1, domain, digests, new HashSet<>()));
          }
        }
      }
    }
  }

  private void indexDigest(ByteString digest) {
    StorageKey key = new StorageKey(Table.LISTED_EVIDENCE, 0, keysByDigest.size());
    if (keysByDigest.putIfAbsent(digest, key) == null && storage.get(key) == null) {
      missingDigests.add(digest);
      sourcesByDigest.put(digest, new CopySources());
    }
  }

  private void sendMessage(int host, HistoryMessage.Builder message) {
    environment.getNetwork().send(host, Channel.HISTORY, message.build().toByteString());
  }
}
