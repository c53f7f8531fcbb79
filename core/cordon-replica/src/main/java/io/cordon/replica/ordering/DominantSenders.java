package io.cordon.replica.ordering;

import io.cordon.protocol.RecentSources;

/**
 * Decides which of one shard's calls are dominant, by their shares of the recent credits.
 *
 * <p>A call is dominant if its source, which is within one connection, has a large share of the
 * arrivals. A client can spread its calls over many sources, so a call is also dominant if the
 * client that it names has a large share both of the arrivals and, on other connections, of the
 * verified calls. Anyone can raise the first. Only first copies of authentic, unexpired requests
 * raise the second, so a forger or replayer cannot make another client dominant.
 */
final class DominantSenders {
  /** Stands for the sender of a call that proves no use by its client. */
  private static final long UNATTRIBUTED = Long.MAX_VALUE;

  private final RecentSources arrivalsBySource = new RecentSources();
  private final RecentSources arrivalsByClient = new RecentSources();
  private final RecentSources verifiedByClient = new RecentSources();
  private final RecentSources verifiedBySource = new RecentSources();

  /** Records an unverified call, and returns whether it is dominant. */
  boolean recordArrival(long source, ClientCall call) {
    arrivalsBySource.addSample(source, call.getCredits());
    arrivalsByClient.addSample(call.getClient(), call.getCredits());
    return arrivalsBySource.isDominant(source)
        || (arrivalsByClient.isDominant(call.getClient())
            && verifiedByClient.isDominantWeight(
                verifiedByClient.getWeight(call.getClient())
                    - verifiedBySource.getWeight(getVerifiedSource(call))));
  }

  /** Records a call after its signature check, whatever the result. */
  void recordVerified(ClientCall call) {
    verifiedByClient.addSample(call.charged ? call.getClient() : UNATTRIBUTED, call.getCredits());
    verifiedBySource.addSample(
        call.charged ? getVerifiedSource(call) : UNATTRIBUTED, call.getCredits());
  }

  private static long getVerifiedSource(ClientCall call) {
    return (call.connection.getId() << Integer.SIZE) + call.getClient();
  }
}
