package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Signer;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** The keys of the compromised hosts. It can grow during an attack, and is thread-safe. */
public final class Coalition {
  private final ClusterIdentity cluster;
  private final Map<Integer, Signer> signers = new ConcurrentSkipListMap<>();
  private final NavigableSet<Integer> genesisDomains = new ConcurrentSkipListSet<>();
  private volatile long startTimeMs;

  public Coalition(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  public void addHost(int host, ByteString privateKey) {
    signers.computeIfAbsent(host, _ -> cluster.createSigner(privateKey));
    if (cluster.getGenesisRoster().isKnownHost(host)) {
      genesisDomains.add(cluster.getGenesisRoster().getDomainOf(host));
    }
  }

  /** Returns the rank of {@code domain} among the compromised domains. */
  int countDomainsBelow(int domain) {
    return genesisDomains.headSet(domain).size();
  }

  /** Sets the wall-clock time from which colluders derive their common schedule. */
  public void setStartTimeMs(long timeMs) {
    startTimeMs = timeMs;
  }

  long getStartTimeMs() {
    return startTimeMs;
  }

  public boolean containsHost(int host) {
    return signers.containsKey(host);
  }

  /** Returns the compromised hosts in ascending order. */
  public List<Integer> getHosts() {
    return List.copyOf(signers.keySet());
  }

  public Signer getSigner(int host) {
    Signer signer = signers.get(host);
    if (signer == null) {
      throw new IllegalArgumentException("host " + host + " is not in " + signers.keySet());
    }
    return signer;
  }
}
