package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.HistoryQuery;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage.ReplyCase;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.StateSummary;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One download of the management history, backwards from a certified digest. Each page is verified
 * on arrival, so the next standby continues where one failed. Verified bytes extend the deadline,
 * so it bounds the time that standbys can waste, and not the length of the history. Each of the
 * first f + 1 sources gets its whole share of the timeout, because f of them can be hostile.
 */
final class HistoryDownload {
  private static final long MAX_UNVERIFIED_BYTES = 1L << 30;
  private static final int SOURCES_PER_TIMEOUT = 4;

  /** A quarter of the rate that a standby grants to one address. */
  private static final int EXPECTED_BYTES_PER_MS = 1 << 10;

  private final ClusterQueries queries;
  private final VerifiedState state;
  private final StateSummary emptyPrefix;
  private final Predicate<ManagementRecord> filter;
  private final Deque<ManagementRecord> records = new ArrayDeque<>();

  /** The length and the digest of the history that needs no download. */
  private StateSummary prefix;

  private List<ManagementRecord> prefixRecords;

  /** The records from this sequence on are verified. */
  private long endSequence;

  /** The history digest before record {@link #endSequence}. */
  private ByteString endDigest;

  /** {@code known} is the result of an earlier download with the same {@code filter}. */
  HistoryDownload(
      ClusterQueries queries,
      ClusterIdentity cluster,
      VerifiedState state,
      @Nullable History known,
      Predicate<ManagementRecord> filter) {
    this.queries = queries;
    this.state = state;
    this.filter = filter;
    emptyPrefix = StateSummary.newBuilder().setHistoryDigest(cluster.getClusterId()).build();
    prefix = known == null ? emptyPrefix : known.state().getStatement().getSummary();
    prefixRecords = known == null ? List.of() : known.records();
    endSequence = state.getStatement().getSummary().getHistoryLength();
    endDigest = state.getStatement().getSummary().getHistoryDigest();
  }

  /** Returns the records that pass the filter, in ascending order. */
  List<ManagementRecord> downloadRecords(Deadline initialDeadline) throws IOException {
    Deadline deadline = initialDeadline;
    long sourceTimeoutMs = deadline.getRemainingMs() / SOURCES_PER_TIMEOUT;
    String lastError = "timeout";
    Deque<Integer> sources = new ArrayDeque<>(queries.rankStandbys());
    int failureCount = 0;
    while (!sources.isEmpty() && !deadline.hasPassed()) {
      int host = sources.removeFirst();
      long initialEndSequence = endSequence;
      long rangeDurationMs = 0;
      Deadline sourceDeadline = deadline.limitTo(sourceTimeoutMs);
      try {
        while (!endDigest.equals(prefix.getHistoryDigest())) {
          if (endSequence <= prefix.getHistoryLength()) {
            // A cluster that has resumed after a loss of state need not continue the known history.
            prefix = emptyPrefix;
            prefixRecords = List.of();
          }
          long remainingMs = sourceDeadline.getRemainingMs();
          if (remainingMs < rangeDurationMs) {
            // An abandoned page would share the link with that of the next source.
            throw new InvalidMessageException("timeout before record %d", endSequence);
          }
          long byteCount = downloadPage(host, sourceDeadline);
          rangeDurationMs = remainingMs - sourceDeadline.getRemainingMs();
          deadline = deadline.extendBy(byteCount / MaintenanceCalls.MIN_BYTES_PER_MS);
          sourceDeadline = sourceDeadline.extendBy(byteCount / EXPECTED_BYTES_PER_MS);
        }
        return Stream.concat(prefixRecords.stream(), records.stream()).toList();
      } catch (InvalidMessageException e) {
        lastError = queries.describeError(host, e);
        if (endSequence < initialEndSequence) {
          // The slow link may be this client's own.
          sources.addLast(host);
        }
        if (++failureCount <= state.getRoster().getMaxFaulty()) {
          deadline = new Deadline(Math.max(deadline.getRemainingMs(), sourceTimeoutMs));
        }
      }
    }
    throw new IOException("no standby returned the certified history; last error: " + lastError);
  }

  /** Verifies the page that ends at {@link #endSequence}, and returns its bytes. */
  private long downloadPage(int host, Deadline deadline)
      throws InvalidMessageException, InterruptedIOException {
    HistoryPage page = fetchPage(host, prefix.getHistoryLength(), deadline);
    long startSequence = endSequence - page.getRecordsCount();
    if (startSequence < prefix.getHistoryLength()
        || page.getPreviousDigest().size() != Digests.DIGEST_BYTES) {
      throw new InvalidMessageException(
          "history page starts at %d with a previous_digest of %d bytes, expected at least %d and %d bytes",
          startSequence,
          page.getPreviousDigest().size(),
          prefix.getHistoryLength(),
          Digests.DIGEST_BYTES);
    }
    List<ManagementRecord> range = new ArrayList<>();
    ByteString digest = page.getPreviousDigest();
    long byteCount = 0;
    Set<Long> expandedEpochs = new HashSet<>();
    for (ManagementRecord reduced : page.getRecordsList()) {
      ManagementRecord record = expandRecord(reduced, expandedEpochs);
      byteCount += record.getSerializedSize();
      if (byteCount > MAX_UNVERIFIED_BYTES) {
        throw new InvalidMessageException(
            "history has %d unverified bytes, expected at most %d",
            byteCount, MAX_UNVERIFIED_BYTES);
      }
      if (filter.test(record)) {
        range.add(record);
      }
      digest = MessageDigests.extendHistory(digest, record);
    }
    if (!digest.equals(endDigest)) {
      throw new InvalidMessageException("history does not match the certified history_digest");
    }
    range.reversed().forEach(records::addFirst);
    endSequence = startSequence;
    endDigest = page.getPreviousDigest();
    return byteCount;
  }

  private HistoryPage fetchPage(int host, long firstSequence, Deadline deadline)
      throws InvalidMessageException, InterruptedIOException {
    if (deadline.hasPassed()) {
      throw new InvalidMessageException(
          "timeout with %d records left", endSequence - firstSequence);
    }
    ClientMessage.Builder query =
        ClientMessage.newBuilder()
            .setHistoryQuery(
                HistoryQuery.newBuilder()
                    .setFirstSequence(firstSequence)
                    .setEndSequence(endSequence)
                    .setKnownEpoch(state.getRoster().getEpoch()));
    HistoryPage page = queries.callHost(host, query, ReplyCase.HISTORY, deadline).getHistory();
    if (page.getRecordsCount() == 0) {
      throw new InvalidMessageException(
          "history lacks records between %d and %d", firstSequence, endSequence);
    }
    return page;
  }

  /**
   * Restores a membership that the host reduced to its epoch field. An epoch has one record, so a
   * page expands to no more than the memberships that the client holds.
   */
  private ManagementRecord expandRecord(ManagementRecord record, Set<Long> expandedEpochs)
      throws InvalidMessageException {
    Membership membership = record.getMembershipChange().getMembership();
    if (!record.hasMembershipChange() || membership.getHostsCount() > 0) {
      return record;
    }
    if (!expandedEpochs.add(membership.getEpoch())) {
      throw new InvalidMessageException("history page has epoch %d twice", membership.getEpoch());
    }
    ManagementRecord.Builder expanded = record.toBuilder();
    expanded
        .getMembershipChangeBuilder()
        .setMembership(state.getChain().getRoster(membership.getEpoch()).getMembership());
    return expanded.build();
  }
}
