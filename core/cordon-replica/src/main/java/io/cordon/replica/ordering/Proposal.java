package io.cordon.replica.ordering;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Bundle;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * A batch as it arrived from {@code host}.
 *
 * @param tags the receiver's session tag for each request, or nothing
 * @param bundleDigest the bundle that has the batch at {@code bundleIndex}, or nothing
 */
public record Proposal(
    int host,
    Batch batch,
    ByteString digest,
    ByteString tags,
    ByteString bundleDigest,
    int bundleIndex) {
  public static List<Proposal> listProposals(int host, ReplicaMessage message) {
    List<ByteString> digests =
        message.getBatchesList().stream().map(MessageDigests::hashBatch).toList();
    int bundleSize =
        Math.clamp(message.getBundleSize(), 0, Math.min(digests.size(), Limits.MAX_BUNDLE_BATCHES));
    Bundle.Builder bundle = Bundle.newBuilder();
    for (int index = 0; index < bundleSize; index++) {
      bundle.addBatches(Bundles.describeBatch(message.getBatches(index), digests.get(index)));
    }
    ByteString bundleDigest =
        bundleSize == 0 ? ByteString.EMPTY : Bundles.hashBundle(bundle.build());
    List<Proposal> proposals = new ArrayList<>();
    for (int index = 0; index < digests.size(); index++) {
      proposals.add(
          new Proposal(
              host,
              message.getBatches(index),
              digests.get(index),
              index < message.getBatchTagsCount() ? message.getBatchTags(index) : ByteString.EMPTY,
              index < bundleSize ? bundleDigest : ByteString.EMPTY,
              index));
    }
    return proposals;
  }
}
