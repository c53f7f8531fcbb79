package io.cordon.evidence;

import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Exclusion;

/**
 * What a valid exclusion record shows.
 *
 * @param epoch the first epoch without the domain
 */
public record VerifiedExclusion(
    int domain,
    String domainName,
    String accusedHostName,
    Evidence.KindCase evidenceKind,
    long epoch,
    Exclusion exclusion) {}
