package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.TermReport;
import io.cordon.replica.proto.AgreementRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The proposals and votes of one term above the committed head. The accepted entries are a chain
 * from that head, and the prepared ones are a prefix of it. An order hash covers all earlier
 * entries, so a quorum for one height is a quorum for those below it.
 */
final class AgreementWindow {
  /** Exceeds the distance between two checkpoints, from which a lagging copy learns the head. */
  private static final int MAX_HEIGHTS = 1024;

  private static final class Slot {
    final Map<Integer, ByteString> preparesByHost = new HashMap<>();
    final Map<Integer, ByteString> commitsByHost = new HashMap<>();
    @Nullable OrderEntry entry;
    ByteString orderHash = ByteString.EMPTY;
  }

  private final TreeMap<Long, Slot> slots = new TreeMap<>();
  private ChainPosition committed;
  private long acceptedHeight;
  private long preparedHeight;

  AgreementWindow(AgreementRecord record) {
    committed = record.getCommitted();
    acceptedHeight = committed.getHeight() + record.getAcceptedCount();
    preparedHeight = Math.max(committed.getHeight(), record.getPreparedHeight());
    record.getAcceptedList().forEach(this::addProposal);
  }

  static ChainPosition createPosition(long height, ByteString orderHash) {
    return ChainPosition.newBuilder().setHeight(height).setOrderHash(orderHash).build();
  }

  AgreementRecord.Builder toRecord() {
    return AgreementRecord.newBuilder()
        .setCommitted(committed)
        .setPreparedHeight(preparedHeight)
        .addAllAccepted(listAccepted());
  }

  TermReport createReport() {
    TermReport.Builder report =
        TermReport.newBuilder()
            .setCommittedHeight(committed.getHeight())
            .setPreparedHeight(preparedHeight);
    for (long height = committed.getHeight(); height <= acceptedHeight; height++) {
      report.addOrderHashes(getPosition(height).getOrderHash());
    }
    return report.build();
  }

  /** Keeps the first proposal for each height. */
  void addProposal(OrderEntry entry) {
    if (findSlot(entry.getHeight()) instanceof Slot slot && slot.entry == null) {
      slot.entry = entry;
      slot.orderHash = MessageDigests.hashOrderEntry(entry);
    }
  }

  void addPrepare(int host, ChainPosition vote) {
    if (findSlot(vote.getHeight()) instanceof Slot slot) {
      slot.preparesByHost.putIfAbsent(host, vote.getOrderHash());
    }
  }

  /** Returns how many hosts have cast this commit vote, or 0 if it is outside the window. */
  int addCommit(int host, ChainPosition vote) {
    if (!(findSlot(vote.getHeight()) instanceof Slot slot)) {
      return 0;
    }
    slot.commitsByHost.putIfAbsent(host, vote.getOrderHash());
    return countVotes(slot.commitsByHost, vote.getOrderHash());
  }

  /** Returns whether a vote of {@code host} would be new and its height lacks a quorum. */
  boolean needsVote(int host, boolean commit, ChainPosition vote, int quorum) {
    if (!(findSlot(vote.getHeight()) instanceof Slot slot)) {
      return false;
    }
    Map<Integer, ByteString> votes = commit ? slot.commitsByHost : slot.preparesByHost;
    return !votes.containsKey(host) && countVotes(votes, vote.getOrderHash()) < quorum;
  }

  /** Returns the proposal that continues the accepted chain, or null. */
  @Nullable OrderEntry findNextProposal() {
    return slots.get(acceptedHeight + 1) instanceof Slot slot
            && slot.entry instanceof OrderEntry entry
            && entry.getPreviousOrderHash().equals(getAccepted().getOrderHash())
        ? entry
        : null;
  }

  /** Accepts the result of {@link #findNextProposal}. */
  void acceptNextProposal() {
    acceptedHeight++;
  }

  /** Returns the accepted entries that {@code quorum} prepare votes have newly covered. */
  List<ChainPosition> advancePrepared(int quorum) {
    List<ChainPosition> positions = new ArrayList<>();
    for (long height = acceptedHeight; height > preparedHeight; height--) {
      Slot slot = getSlot(height);
      if (!positions.isEmpty() || countVotes(slot.preparesByHost, slot.orderHash) >= quorum) {
        positions.add(getPosition(height));
      }
    }
    preparedHeight += positions.size();
    return positions.reversed();
  }

  /** Makes {@code head} the committed head, and returns the known entries that lead to it. */
  List<OrderEntry> commitThrough(ChainPosition head) {
    List<OrderEntry> entries = new ArrayList<>();
    ByteString expectedHash = head.getOrderHash();
    while (slots.get(head.getHeight() - entries.size()) instanceof Slot slot
        && slot.entry instanceof OrderEntry entry
        && slot.orderHash.equals(expectedHash)) {
      entries.add(entry);
      expectedHash = entry.getPreviousOrderHash();
    }
    if (entries.isEmpty() || acceptedHeight < head.getHeight()) {
      acceptedHeight = head.getHeight();
    }
    preparedHeight = Math.clamp(preparedHeight, head.getHeight(), acceptedHeight);
    committed = head;
    slots.headMap(head.getHeight(), true).clear();
    return entries.reversed();
  }

  List<OrderEntry> listAccepted() {
    List<OrderEntry> entries = new ArrayList<>();
    for (long height = committed.getHeight() + 1; height <= acceptedHeight; height++) {
      entries.add(Objects.requireNonNull(getSlot(height).entry));
    }
    return entries;
  }

  /** Returns the last accepted entry, or null if it is the committed head. */
  @Nullable OrderEntry findLastAccepted() {
    return acceptedHeight == committed.getHeight() ? null : getSlot(acceptedHeight).entry;
  }

  /** {@code height} is from the committed to the last accepted height. */
  ChainPosition getPosition(long height) {
    return height == committed.getHeight()
        ? committed
        : createPosition(height, getSlot(height).orderHash);
  }

  ChainPosition getCommitted() {
    return committed;
  }

  ChainPosition getAccepted() {
    return getPosition(acceptedHeight);
  }

  long getPreparedHeight() {
    return preparedHeight;
  }

  int getUncommittedCount() {
    return (int) (acceptedHeight - committed.getHeight());
  }

  private Slot getSlot(long height) {
    return Objects.requireNonNull(slots.get(height));
  }

  private @Nullable Slot findSlot(long height) {
    return height > committed.getHeight() && height - committed.getHeight() <= MAX_HEIGHTS
        ? slots.computeIfAbsent(height, _ -> new Slot())
        : null;
  }

  private static int countVotes(Map<Integer, ByteString> votes, ByteString orderHash) {
    int voteCount = 0;
    for (ByteString vote : votes.values()) {
      voteCount += vote.equals(orderHash) ? 1 : 0;
    }
    return voteCount;
  }
}
