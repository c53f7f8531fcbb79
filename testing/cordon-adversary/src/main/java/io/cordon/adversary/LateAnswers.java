package io.cordon.adversary;

import io.cordon.protocol.proto.Obligation;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.OwedBatch;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Holds back a host's owed items until they can just reach the log before their deadlines. */
final class LateAnswers {
  private static final long POLL_INTERVAL_MS = 50;
  private static final int MARGIN_ROUNDS = 8;
  private static final long INVALID_SIGNATURE_MS = 2_500;

  private record Key(int object, long height, boolean batch) {}

  private final AttackContext attack;
  private final Map<Key, Payload> heldItems = new LinkedHashMap<>();
  private final Set<Integer> invalidatedObjects = new HashSet<>();
  private final long marginMs;

  LateAnswers(AttackContext attack) {
    this.attack = attack;
    Parameters parameters = attack.host().cluster().getParameters();
    marginMs =
        Math.max(
            parameters.getSuspicionTimeoutMs() / 6,
            MARGIN_ROUNDS * parameters.getIdleRoundIntervalMs());
  }

  void startReleasing() {
    attack.host().environment().scheduleRepeating(POLL_INTERVAL_MS, this::releaseDueItems);
  }

  /** Returns {@code payload} without its owed items, which are submitted later. */
  Payload.Builder holdOwedItems(Payload payload) {
    for (SignedHeader signed : payload.getHeadersList()) {
      ResultHeader header = signed.getHeader();
      heldItems.put(
          new Key(header.getObject(), header.getHeight(), false),
          Payload.newBuilder().addHeaders(signed).build());
    }
    for (OwedBatch owed : payload.getOwedBatchesList()) {
      heldItems.put(
          new Key(owed.getBatch().getObject(), owed.getHeight(), true),
          Payload.newBuilder().addOwedBatches(owed).build());
    }
    return payload.toBuilder().clearHeaders().clearOwedBatches();
  }

  private void releaseDueItems() {
    Payload.Builder due = Payload.newBuilder();
    for (Key key : List.copyOf(heldItems.keySet())) {
      if (isDue(key)) {
        due.mergeFrom(invalidateSignature(key, Objects.requireNonNull(heldItems.remove(key))));
      }
    }
    int itemCount = due.getHeadersCount() + due.getOwedBatchesCount();
    if (itemCount > 0) {
      attack.countAction("owed_items_delayed", itemCount);
      attack.submitPayload(due);
    }
  }

  /**
   * A member whose inline header blocks receipts for 3/16 of the timeout is substituted. Objects
   * with an index of 1 modulo 3 get the header at its deadline, and the others just before that.
   */
  private long getDeadlineMs(int object, Obligation item) {
    if (object % 3 == 1 || item.getKind() != ObligationKind.OBLIGATION_KIND_INLINE_HEADER) {
      return item.getDeadlineActiveMs();
    }
    long timeoutMs = attack.host().cluster().getParameters().getSuspicionTimeoutMs();
    return item.getDeadlineActiveMs() - timeoutMs * 13 / 16 + marginMs / 2;
  }

  /**
   * The log verifies inline headers only after a challenge. Objects with an index of 2 modulo 3 get
   * one invalid signature at the start of the attack, when it cannot yet convict.
   */
  private Payload invalidateSignature(Key key, Payload item) {
    if (key.object() % 3 != 2
        || key.batch()
        || listObligations(key)
            .noneMatch(owed -> owed.getKind() == ObligationKind.OBLIGATION_KIND_INLINE_HEADER)
        || attack.getView().getLogTimeMs()
            > attack.coalition().getStartTimeMs() + INVALID_SIGNATURE_MS
        || !invalidatedObjects.add(key.object())) {
      return item;
    }
    attack.countAction("signatures_invalidated", 1);
    return Payload.newBuilder().addHeaders(Frames.invalidateSignature(item.getHeaders(0))).build();
  }

  private Stream<Obligation> listObligations(Key key) {
    return attack.getView().getGroup(key.object()).getObligationsList().stream()
        .filter(
            item ->
                item.getHeight() == key.height()
                    && key.batch() == (item.getKind() == ObligationKind.OBLIGATION_KIND_BATCH));
  }

  private boolean isDue(Key key) {
    long deadlineMs =
        listObligations(key).mapToLong(item -> getDeadlineMs(key.object(), item)).min().orElse(0);
    return deadlineMs - attack.getView().getActiveTimeMs() <= marginMs;
  }
}
