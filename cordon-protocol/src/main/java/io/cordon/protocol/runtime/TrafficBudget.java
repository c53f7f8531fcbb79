package io.cordon.protocol.runtime;

/**
 * What one other domain may send on one kind of connection without credit from a core. Costs are in
 * bytes, and a message costs {@link #MESSAGE_COST_BYTES} more than its size.
 *
 * <p>The default is to charge: only traffic that a core has recognized as requested or useful is
 * {@linkplain Network#grantCredit credited}. Credit belongs to one link, so the link of a host that
 * sends only such traffic is never delayed, whatever the other hosts of its domain do.
 */
public final class TrafficBudget {
  /** On a small machine, a packet takes about as much CPU time as this many bytes. */
  public static final int MESSAGE_COST_BYTES = 4 << 10;

  /** The constants are for this many domains or more. */
  private static final int REFERENCE_DOMAIN_COUNT = 40;

  private static final int CONTROL_BYTES_PER_SECOND = 40 * MESSAGE_COST_BYTES;
  private static final int BULK_BYTES_PER_SECOND = 12 * MESSAGE_COST_BYTES;
  private static final int CONTROL_BURST_BYTES = 512 << 10;
  private static final int BULK_BURST_BYTES = 256 << 10;
  private static final int MAX_CONTROL_CREDIT_BYTES = 1 << 20;
  private static final int MAX_BULK_CREDIT_BYTES = 12 << 20;

  /** Time alone gives a link up to this much credit, which covers a few ordinary messages. */
  private static final int BASE_CREDIT_BYTES = 32 << 10;

  /** The links of a domain together get this fraction of its rate on top. */
  private static final int LINK_RATE_DIVISOR = 8;

  private static final int MS_PER_SECOND = 1000;

  private final boolean bulk;
  private long bytesPerMs;
  private long linkBytesPerMs;
  private long burstBytes;
  private long maxCreditBytes;

  /** Negative while admitted messages wait for their turn. */
  private long balanceBytes;

  private long refillTimeMs;

  public TrafficBudget(boolean bulk, int domainCount, int hostCount, long nowMs) {
    this.bulk = bulk;
    setShape(domainCount, hostCount);
    balanceBytes = burstBytes;
    refillTimeMs = nowMs;
  }

  /** Scales a limit for one domain, so that f domains have the same total in smaller clusters. */
  public static long scaleLimit(long limit, int domainCount) {
    return limit * REFERENCE_DOMAIN_COUNT / Math.clamp(domainCount, 1, REFERENCE_DOMAIN_COUNT);
  }

  /** Sets the number of active domains, and the number of hosts of this one. */
  public void setShape(int domainCount, int hostCount) {
    bytesPerMs =
        scaleLimit(bulk ? BULK_BYTES_PER_SECOND : CONTROL_BYTES_PER_SECOND, domainCount)
            / MS_PER_SECOND;
    linkBytesPerMs = Math.max(1, bytesPerMs / LINK_RATE_DIVISOR / Math.max(1, hostCount));
    burstBytes = scaleLimit(bulk ? BULK_BURST_BYTES : CONTROL_BURST_BYTES, domainCount);
    maxCreditBytes =
        scaleLimit(bulk ? MAX_BULK_CREDIT_BYTES : MAX_CONTROL_CREDIT_BYTES, domainCount);
  }

  public Account openAccount(long nowMs) {
    return new Account(nowMs);
  }

  private void addBalance(long byteCount, long nowMs) {
    balanceBytes = Math.min(burstBytes, balanceBytes + (nowMs - refillTimeMs) * bytesPerMs);
    balanceBytes = Math.min(burstBytes, balanceBytes + byteCount);
    refillTimeMs = nowMs;
  }

  /** The credit of the link from one host. */
  public final class Account {
    private long creditBytes = BASE_CREDIT_BYTES;
    private long creditTimeMs;

    /** What the latest message took from the domain's balance; later credit returns it first. */
    private long borrowedBytes;

    private Account(long nowMs) {
      creditTimeMs = nowMs;
    }

    /** Charges for the next message, and returns the time that must pass before it is read. */
    public long admitMessage(int byteCount, long nowMs) {
      long costBytes = (long) byteCount + MESSAGE_COST_BYTES;
      refillCredit(nowMs);
      if (creditBytes >= costBytes) {
        creditBytes -= costBytes;
        borrowedBytes = 0;
        return 0;
      }
      addBalance(0, nowMs);
      long delayMs = Math.max(0, Math.ceilDiv(-balanceBytes, bytesPerMs));
      balanceBytes -= costBytes;
      borrowedBytes = costBytes;
      return delayMs;
    }

    /** Credits one message. Returns true if the latest admitted message need wait no longer. */
    public boolean grantCredit(long byteCount, long nowMs) {
      creditBytes =
          Math.min(maxCreditBytes + borrowedBytes, creditBytes + byteCount + MESSAGE_COST_BYTES);
      if (borrowedBytes == 0 || creditBytes < borrowedBytes) {
        return false;
      }
      creditBytes -= borrowedBytes;
      addBalance(borrowedBytes, nowMs);
      borrowedBytes = 0;
      return true;
    }

    /** Charges for work beyond a message's size, to the credit first. */
    public void chargeCost(long costBytes, long nowMs) {
      long coveredBytes = Math.min(creditBytes, costBytes);
      creditBytes -= coveredBytes;
      addBalance(coveredBytes - costBytes, nowMs);
    }

    /** Returns whether the latest message exceeded the credit of a domain that is still in debt. */
    public boolean isOverBudget(long nowMs) {
      addBalance(0, nowMs);
      return borrowedBytes > 0 && balanceBytes < 0;
    }

    private void refillCredit(long nowMs) {
      if (creditBytes < BASE_CREDIT_BYTES) {
        creditBytes =
            Math.min(BASE_CREDIT_BYTES, creditBytes + (nowMs - creditTimeMs) * linkBytesPerMs);
      }
      creditTimeMs = nowMs;
    }
  }
}
