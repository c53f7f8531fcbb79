package io.cordon.client;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that enough domains vouch for a receipt's header. It is thread-safe. */
final class EndorsementVerifier {
  private static final int MAX_CACHED_HEADERS = 4096;

  /** The endorsements that complete {@code signatures} in the membership of {@code epoch}. */
  private record Selection(
      long epoch,
      int domainCount,
      List<HeaderSignature> signatures,
      List<HeaderSignature> endorsements) {}

  private final ResultHeaders resultHeaders;

  private final LruCache<ResultHeader, Selection> endorsedHeaders =
      new LruCache<>(MAX_CACHED_HEADERS);

  EndorsementVerifier(ResultHeaders resultHeaders) {
    this.resultHeaders = resultHeaders;
  }

  /**
   * Returns the elements of {@code offered} that complete exactly {@code domainCount} domains, or
   * null if too few are valid. The signatures of {@code receipt} must be verified. Verifies one
   * endorsement per domain.
   */
  @Nullable List<HeaderSignature> selectEndorsements(
      Roster roster, Receipt receipt, List<HeaderSignature> offered, int domainCount) {
    ResultHeader header = receipt.getHeader();
    if (endorsedHeaders.get(header) instanceof Selection cached
        && cached.epoch() == roster.getEpoch()
        && cached.domainCount() == domainCount
        && cached.signatures().equals(receipt.getSignaturesList())) {
      return cached.endorsements();
    }
    int requiredCount =
        domainCount
            - Endorsements.collectDomains(roster, receipt.getSignaturesList()).cardinality();
    List<HeaderSignature> selected = listValidEndorsements(roster, receipt, offered, requiredCount);
    if (selected.size() < requiredCount) {
      return null;
    }
    endorsedHeaders.put(
        header,
        new Selection(roster.getEpoch(), domainCount, receipt.getSignaturesList(), selected));
    return selected;
  }

  /** Returns up to {@code maxCount} valid elements of {@code offered}, each of a further domain. */
  List<HeaderSignature> listValidEndorsements(
      Roster roster, Receipt receipt, List<HeaderSignature> offered, int maxCount) {
    BitSet triedDomains = Endorsements.collectDomains(roster, receipt.getSignaturesList());
    List<HeaderSignature> selected = new ArrayList<>();
    for (HeaderSignature signature : offered) {
      if (selected.size() < maxCount
          && roster.isActiveHost(signature.getHost())
          && !triedDomains.get(roster.getDomainOf(signature.getHost()))) {
        triedDomains.set(roster.getDomainOf(signature.getHost()));
        if (resultHeaders.isValidEndorsement(roster, receipt.getHeader(), signature)) {
          selected.add(signature);
        }
      }
    }
    return selected;
  }
}
