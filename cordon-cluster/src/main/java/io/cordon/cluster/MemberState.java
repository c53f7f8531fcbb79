package io.cordon.cluster;

import io.cordon.cluster.proto.OwedItem;
import io.cordon.cluster.proto.ReplicaRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.SignedHeader;
import java.util.Collection;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A member of a current view, with the items that it owes the log. */
final class MemberState {
  final Member member;
  final long id;
  final int host;
  final int domain;

  /** The replica's bit in its group's voter masks. */
  final long voterMask;

  final long startCheckpointHeight;
  final long copyId;
  final TreeSet<Long> lackedHeights = new TreeSet<>();
  long graceEndMs;
  long lastBlockingMs;
  boolean starting;
  @Nullable SignedHeader startHeader;
  boolean startHeaderVerified;

  /** Votes in tallies that are short of a quorum. */
  int openVoteCount;

  private final TreeMap<Long, OwedItem.Builder> owedItems = new TreeMap<>();

  MemberState(ReplicaRecord record) {
    member = record.getMember();
    id = member.getReplicaId();
    host = member.getHost();
    domain = member.getDomain();
    voterMask = 1L << record.getVoterBit();
    startCheckpointHeight = record.getStartCheckpointHeight();
    copyId = record.getCopyId();
    graceEndMs = record.getGraceEndMs();
    lastBlockingMs = record.getLastBlockingMs();
    starting = record.getStarting();
    startHeader = record.hasStartHeader() ? record.getStartHeader() : null;
    startHeaderVerified = record.getStartHeaderVerified();
    lackedHeights.addAll(record.getLackedHeightsList());
    record.getOwedItemsList().forEach(item -> addOwedItem(item.toBuilder()));
  }

  ReplicaRecord toRecord() {
    ReplicaRecord.Builder record =
        ReplicaRecord.newBuilder()
            .setMember(member)
            .setCopyId(copyId)
            .setVoterBit(Long.numberOfTrailingZeros(voterMask))
            .setStartCheckpointHeight(startCheckpointHeight)
            .setGraceEndMs(graceEndMs)
            .setLastBlockingMs(lastBlockingMs)
            .setStarting(starting)
            .setStartHeaderVerified(startHeaderVerified)
            .addAllLackedHeights(lackedHeights);
    if (startHeader != null) {
      record.setStartHeader(startHeader);
    }
    owedItems.values().forEach(record::addOwedItems);
    return record.build();
  }

  /** Returns whether the replica was a member when {@code height} was ordered. */
  boolean isAccountable(long height) {
    return height > member.getJoinHeight();
  }

  /** Returns a live view of the owed items, in order of height. */
  Collection<OwedItem.Builder> getOwedItems() {
    return owedItems.values();
  }

  OwedItem.@Nullable Builder findOwedItem(ObligationKind kind, long height) {
    return owedItems.get(computeKey(kind, height));
  }

  boolean owesItem(ObligationKind kind, long height) {
    return findOwedItem(kind, height) != null;
  }

  boolean owesVerifiedHeader(long height) {
    return owesItem(ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER, height);
  }

  /** Returns whether an inline header is owed for {@code height} or an earlier one. */
  boolean owesInlineHeaderUpTo(long height) {
    return owedItems.headMap((height + 1) * Byte.SIZE).values().stream()
        .anyMatch(item -> item.getKind() == ObligationKind.OBLIGATION_KIND_INLINE_HEADER);
  }

  /** Returns whether an item has outlasted its deadline without a conviction. */
  boolean isOverdue() {
    for (OwedItem.Builder item : owedItems.values()) {
      if (item.getDeferredMs() > 0) {
        return true;
      }
    }
    return false;
  }

  boolean owesHeader(long height) {
    return owesItem(ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, height)
        || owesItem(ObligationKind.OBLIGATION_KIND_INLINE_HEADER, height)
        || owesVerifiedHeader(height);
  }

  /** An item that is already owed keeps its deadline. */
  void addOwedItem(OwedItem.Builder item) {
    owedItems.putIfAbsent(computeKey(item.getKind(), item.getHeight()), item);
  }

  void removeOwedItem(ObligationKind kind, long height) {
    owedItems.remove(computeKey(kind, height));
  }

  void removeOwedHeaders(long height) {
    removeOwedItem(ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, height);
    removeOwedItem(ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER, height);
    removeOwedItem(ObligationKind.OBLIGATION_KIND_INLINE_HEADER, height);
  }

  private static long computeKey(ObligationKind kind, long height) {
    return height * Byte.SIZE + kind.getNumber();
  }
}
