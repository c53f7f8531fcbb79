package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The order in which accusers try a domain's hosts. All accusers of a subject start at the same.
 */
final class VerifierSelection {
  /** Few hosts of a domain come first, so that further liars cost an accuser no handshakes. */
  private static final int FIRST_HOST_COUNT = 2;

  private VerifierSelection() {}

  /**
   * Returns the active hosts of {@code domain}: those that are not standbys, rotated by a hash, and
   * then the standbys, the least preferred first. Other domains do not know which standby is the
   * validator, so this order keeps the work away from it as far as possible.
   */
  static List<Integer> rankHosts(Roster roster, int domain, Subject subject) {
    List<Integer> standbys = roster.getStandbys(domain);
    List<Integer> hosts = new ArrayList<>(roster.getActiveHosts(domain));
    hosts.removeAll(standbys);
    ByteString subjectBytes =
        switch (subject) {
          case Subject.AccusedDomain accused -> Digests.encodeLong(accused.domain());
          case Subject.AccusedMember member -> Digests.encodeLong(member.replicaId());
          case Subject.DisputedRoot disputed -> disputed.wrongRoot().toByteString();
        };
    ByteString hash =
        Digests.computeDigest(Purpose.EVIDENCE, Digests.encodeLong(domain), subjectBytes);
    Collections.rotate(
        hosts, -Math.floorMod(hash.asReadOnlyByteBuffer().getInt(), FIRST_HOST_COUNT));
    hosts.addAll(standbys.reversed());
    return hosts;
  }
}
