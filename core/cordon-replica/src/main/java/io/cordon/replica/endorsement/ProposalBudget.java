package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Limits the rate at which each domain can make an endorser store batches that are not ordered. */
final class ProposalBudget {
  static final int MAX_DOMAIN_KIB = 8 << 10;

  /** Bounds the votes for small batches. */
  static final int MIN_CHARGE_KIB = 8;

  static final long CHARGE_LIFETIME_MS = 10_000;

  private record Charge(int domain, int sizeKib, long expiryMs) {}

  private final LinkedHashMap<ByteString, Charge> chargesByDigest = new LinkedHashMap<>();
  private final Map<Integer, Integer> chargedKibByDomain = new HashMap<>();

  /** Returns false if the batch with {@code digest} exceeds the budget of {@code domain}. */
  boolean tryCharge(int domain, ByteString digest, int sizeKib, long nowMs) {
    while (!chargesByDigest.isEmpty()
        && chargesByDigest.firstEntry().getValue().expiryMs() <= nowMs) {
      refundCharge(chargesByDigest.firstEntry().getKey());
    }
    Charge charge =
        new Charge(domain, Math.max(MIN_CHARGE_KIB, sizeKib), nowMs + CHARGE_LIFETIME_MS);
    if (chargedKibByDomain.getOrDefault(domain, 0) + charge.sizeKib() > MAX_DOMAIN_KIB
        || chargesByDigest.putIfAbsent(digest, charge) != null) {
      return false;
    }
    chargedKibByDomain.merge(domain, charge.sizeKib(), Integer::sum);
    return true;
  }

  void refundCharge(ByteString digest) {
    if (chargesByDigest.remove(digest) instanceof Charge charge) {
      chargedKibByDomain.merge(charge.domain(), -charge.sizeKib(), Integer::sum);
    }
  }
}
