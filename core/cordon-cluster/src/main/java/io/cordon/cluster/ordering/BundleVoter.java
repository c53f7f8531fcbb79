package io.cordon.cluster.ordering;

import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.proto.BundleVote;

/** One committed {@link BundleVote}, of a host of the block's domain. */
record BundleVoter(DomainBlock block, int host, int batchMask, boolean byProposer, long serialSum) {
  BundleVoter(DomainBlock block, BundleVote vote) {
    this(block, vote.getHost(), vote.getBatchMask(), vote.getByProposer(), vote.getSerialSum());
  }

  BundleVote toEarlyVote() {
    return BundleVote.newBuilder()
        .setHost(host)
        .setBatchMask(batchMask)
        .setByProposer(byProposer)
        .setSerialSum(serialSum)
        .build();
  }
}
