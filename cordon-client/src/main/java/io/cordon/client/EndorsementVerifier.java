package io.cordon.client;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import java.util.BitSet;
import java.util.List;

/** Checks that more than f domains vouch for a receipt's header. It is thread-safe. */
final class EndorsementVerifier {
  private static final int MAX_CACHED_HEADERS = 4096;

  private final ResultHeaders resultHeaders;

  /** A header that a correct domain has computed is right, whichever receipt carries it. */
  private final LruCache<ResultHeader, Boolean> endorsedHeaders =
      new LruCache<>(MAX_CACHED_HEADERS);

  EndorsementVerifier(ResultHeaders resultHeaders) {
    this.resultHeaders = resultHeaders;
  }

  /** The signatures of {@code receipt} must be verified. Verifies one endorsement per domain. */
  boolean isEndorsed(Roster roster, Receipt receipt, List<HeaderSignature> endorsements) {
    ResultHeader header = receipt.getHeader();
    if (endorsedHeaders.get(header) != null) {
      return true;
    }
    BitSet triedDomains = Endorsements.collectDomains(roster, receipt.getSignaturesList());
    int domainCount = triedDomains.cardinality();
    for (HeaderSignature signature : endorsements) {
      if (domainCount <= roster.getMaxFaulty()
          && roster.isActiveHost(signature.getHost())
          && !triedDomains.get(roster.getDomainOf(signature.getHost()))) {
        triedDomains.set(roster.getDomainOf(signature.getHost()));
        domainCount += resultHeaders.isValidEndorsement(roster, header, signature) ? 1 : 0;
      }
    }
    if (domainCount <= roster.getMaxFaulty()) {
      return false;
    }
    endorsedHeaders.put(header, true);
    return true;
  }
}
