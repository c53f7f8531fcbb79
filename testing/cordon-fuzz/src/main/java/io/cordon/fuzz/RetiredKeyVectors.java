package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Records of epoch 0, in which f is 2, with an epoch file in which domain 0 has since been removed
 * and host 5 has a new key.
 */
final class RetiredKeyVectors {
  static final String DIRECTORY_NAME = "retired";

  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  final ClusterIdentity identity;

  private final SampleRecords samples;

  RetiredKeyVectors(SampleRecords samples) throws InvalidMessageException {
    this.samples = samples;
    ByteString newKey = Ed25519.INSTANCE.derivePublicKey(SampleRecords.OTHER_DIGEST);
    List<EpochChange> epochs =
        samples.appendEpoch(
            samples.appendEpoch(List.of(), next -> next.getDomainsBuilder(0).setRemoved(true)),
            next -> next.getHostsBuilder(5).setPublicKey(newKey));
    identity = samples.keys.getIdentity().withKnownEpochs(epochs);
    long maxTimeMs = GrowthVectors.MAX_TIME_MS;
    addReceipt("receipt of retired keys within their epoch", "", maxTimeMs, 0, 1, 5);
    addReceipt("receipt of current keys after their epoch", "", maxTimeMs + 1, 1, 6, 7);
    addReceipt("receipt of a removed domain after its epoch", "R13", maxTimeMs + 1, 0, 6, 7);
    addReceipt("receipt of a replaced key after its epoch", "R13", maxTimeMs + 1, 5, 6, 7);
    addFork(
        "receipt of a fork without an increase of f",
        samples.createReceipt(samples.appendEpoch(List.of(), _ -> {}), 0, _ -> {}));
    addFork(
        "exclusion in a fork without an increase of f",
        samples.createExclusion(
            List.of(), samples.proveConflict(SampleRecords.ACCUSED_HOST), List.of(0, 2, 3)));
  }

  private void addReceipt(String name, String rule, long logTimeMs, int... signerHosts) {
    VerifiableRecord record =
        GrowthVectors.createReceipt(samples, 2, List.of(), logTimeMs, signerHosts).build();
    vectors.add(new RecordVectors.Vector(name, rule, "end of epoch 0", record.toByteString()));
  }

  private void addFork(String name, VerifiableRecord.Builder record) {
    vectors.add(
        new RecordVectors.Vector(
            name, "E3", "ends epoch 0 is not in the known chain", record.build().toByteString()));
  }
}
