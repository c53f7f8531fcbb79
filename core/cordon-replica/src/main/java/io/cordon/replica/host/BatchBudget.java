package io.cordon.replica.host;

import io.cordon.protocol.Batches;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory, disk writes and signature checks that one domain's proposals cause on a host,
 * over all shards. A batch costs one token for each KiB and each signature. The cost is reserved on
 * arrival, released if the batch proves useful, and charged if it is not authentic or expires
 * first.
 */
public final class BatchBudget {
  /** Equal to the burst, so that the loss of all batches in flight leaves no debt. */
  public static final int MAX_RESERVED_TOKENS = 16_384;

  public static final int TOKENS_PER_SECOND = 256;

  private final ReplicaContext context;
  private final Quota limiter = new Quota(TOKENS_PER_SECOND, MAX_RESERVED_TOKENS);
  private final Map<Integer, List<Reservation>> reservationsByDomain = new HashMap<>();

  BatchBudget(ReplicaContext context) {
    this.context = context;
  }

  /** Returns whether the domain of {@code host} may cause the work for {@code batch}. */
  public boolean admitsBatch(int host, Batch batch) {
    if (!getRoster().isKnownHost(host)) {
      return false;
    }
    List<Reservation> reservations = getReservations(host);
    reservations.removeIf(Reservation::trySettle);
    long tokenCount = Batches.getSizeKib(batch) + batch.getRequestsCount();
    for (Reservation reservation : reservations) {
      tokenCount += reservation.getTokenCount();
    }
    int domainCount = getRoster().getActiveDomains().size();
    return tokenCount <= Quota.scaleLimit(MAX_RESERVED_TOKENS, domainCount) && !isInDebt(host);
  }

  /**
   * Reserves the cost of a batch that {@link #admitsBatch}, until {@code isUseful} holds. That is
   * retained until the domain's next batch, so it must not refer to a copy.
   */
  public Reservation reserveBatch(int host, Batch batch, BooleanSupplier isUseful) {
    Reservation reservation = new Reservation(host, batch, isUseful);
    getReservations(host).add(reservation);
    return reservation;
  }

  private boolean isInDebt(int host) {
    return !limiter.tryAcquire(getRoster(), host, 0, context.getNowMs());
  }

  private List<Reservation> getReservations(int host) {
    return reservationsByDomain.computeIfAbsent(
        getRoster().getDomainOf(host), _ -> new ArrayList<>());
  }

  private Roster getRoster() {
    return context.clusterState.getRoster();
  }

  /** The cost of one batch. */
  public final class Reservation {
    private final int host;
    private final long expiryMs;
    private final int sizeKib;
    private int signatureCount;

    /** Null once the cost is released or charged. */
    private @Nullable BooleanSupplier isUseful;

    private Reservation(int host, Batch batch, BooleanSupplier isUseful) {
      this.host = host;
      this.isUseful = isUseful;
      expiryMs = batch.getExpiryMs();
      sizeKib = Batches.getSizeKib(batch);
      signatureCount = batch.getRequestsCount();
    }

    /** Lowers the cost to the signatures that were checked, because session tags are cheap. */
    public void setSignatureCount(int checkedCount) {
      signatureCount = checkedCount;
    }

    /** Charges the cost now, unless it is settled. */
    public void chargeCost() {
      if (isUseful != null) {
        isUseful = null;
        limiter.chargeTokens(getRoster(), host, getTokenCount(), context.getNowMs());
      }
    }

    private int getTokenCount() {
      return sizeKib + signatureCount;
    }

    private boolean trySettle() {
      if (isUseful != null && isUseful.getAsBoolean()) {
        isUseful = null;
      } else if (expiryMs < context.clusterState.getLogTimeMs()) {
        chargeCost();
      }
      return isUseful == null;
    }
  }
}
