package io.cordon.protocol.runtime;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Signer;

/**
 * What every core of one host is constructed with.
 *
 * @param host the index of the local host in the membership
 * @param domain the index of its domain
 */
public record HostContext(
    ClusterIdentity cluster, int host, int domain, Signer signer, Environment environment) {}
