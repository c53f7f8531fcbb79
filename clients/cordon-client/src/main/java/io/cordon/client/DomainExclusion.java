package io.cordon.client;

import io.cordon.protocol.EpochChain;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Exclusion;
import io.cordon.protocol.proto.Membership;
import java.util.ArrayList;
import java.util.List;

/**
 * One exclusion in the epoch chain.
 *
 * @param epoch the first epoch without the domain
 */
public record DomainExclusion(int domain, String domainName, int epoch, Exclusion details) {
  /** Returns every exclusion since genesis, oldest first. */
  public static List<DomainExclusion> listExclusions(EpochChain chain) {
    List<DomainExclusion> exclusions = new ArrayList<>();
    for (EpochChange change : chain.getChanges()) {
      Membership membership = change.getMembership();
      long commitIndex = change.getCertificate().getStatement().getCommitIndex();
      for (int index = 0; index < membership.getDomainsCount(); index++) {
        Domain domain = membership.getDomains(index);
        if (domain.hasExclusion() && domain.getExclusion().getCommitIndex() == commitIndex) {
          exclusions.add(
              new DomainExclusion(
                  index, domain.getName(), (int) membership.getEpoch(), domain.getExclusion()));
        }
      }
    }
    return exclusions;
  }
}
