package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.BundledBatch;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Pairs the committed votes for bundles with their bundles, in either order. */
final class CommittedBundles {
  interface VoteListener {
    void acceptVote(int domain, int host, BundledBatch batch);
  }

  private record CommittedVote(int domain, BundleVote vote) {}

  private final Map<ByteString, Bundle> bundlesByDigest = new HashMap<>();
  private final Map<ByteString, List<CommittedVote>> waitingVotesByDigest = new HashMap<>();

  void addPayload(int domain, Payload payload, VoteListener listener) {
    for (BundleVote vote : payload.getBundleVotesList()) {
      waitingVotesByDigest
          .computeIfAbsent(vote.getBundleDigest(), _ -> new ArrayList<>())
          .add(new CommittedVote(domain, vote));
      releaseVotes(vote.getBundleDigest(), listener);
    }
    for (Bundle bundle : payload.getBundlesList()) {
      ByteString digest = Bundles.hashBundle(bundle);
      bundlesByDigest.put(digest, bundle);
      releaseVotes(digest, listener);
    }
  }

  private void releaseVotes(ByteString digest, VoteListener listener) {
    if (bundlesByDigest.get(digest) instanceof Bundle bundle
        && waitingVotesByDigest.remove(digest) instanceof List<CommittedVote> votes) {
      for (CommittedVote committed : votes) {
        IntStream.range(0, bundle.getBatchesCount())
            .filter(index -> (committed.vote().getBatchMask() >> index & 1) != 0)
            .forEach(
                index ->
                    listener.acceptVote(
                        committed.domain(), committed.vote().getHost(), bundle.getBatches(index)));
      }
    }
  }
}
