package io.cordon.fuzz;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClientNames;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;

/** Receipts of version 2, and the epochs of the file that they share. */
final class EpochFileVectors {
  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  final ClusterIdentity identity;
  private final SampleRecords samples;

  EpochFileVectors(SampleRecords samples, List<EpochChange> twoEpochs)
      throws InvalidMessageException {
    this.samples = samples;
    List<EpochChange> threeEpochs =
        samples.appendEpoch(
            twoEpochs, next -> next.addHosts(next.getHosts(4).toBuilder().setName("added")));
    VerifiableRecord.Builder starting = createVersion2Receipt(threeEpochs);
    CommitCertificate certificate =
        samples.certifySummary(
            new Roster(twoEpochs.getLast().getMembership()),
            starting.getReceipt().getCertificate().getStatement().getSummary().toBuilder());
    starting.getReceiptBuilder().setCertificate(certificate);
    List<EpochChange> storedEpochs = new ArrayList<>(twoEpochs);
    storedEpochs.add(threeEpochs.getLast().toBuilder().setCertificate(certificate).build());
    storedEpochs.add(
        samples
            .appendEpoch(storedEpochs, next -> next.getDomainsBuilder(0).getExclusionBuilder())
            .getLast());
    identity =
        samples
            .keys
            .getIdentity()
            .withKnownEpochs(storedEpochs)
            .withClientNames(certifyNames(samples, storedEpochs));
    addValid("version 2 receipt in epoch 0", createVersion2Receipt(List.of()));
    addValid("version 2 receipt in epoch 2", createVersion2Receipt(twoEpochs));
    addValid("version 2 receipt under the certificate that starts its epoch", starting);
    addVector(
        "version 2 receipt with epochs",
        "F3",
        "without epochs",
        createVersion2Receipt(twoEpochs).addAllEpochs(twoEpochs));
    addVector(
        "version 2 receipt with an excluded signer",
        "R8",
        "is excluded",
        createVersion2Receipt(storedEpochs));
    addVector(
        "version 2 receipt after the last stored epoch",
        "C2",
        "needs epoch 5",
        createVersion2Receipt(samples.appendEpoch(storedEpochs, _ -> {})));
    addVector(
        "version 2 receipt of another membership",
        "R2",
        "of epoch 1",
        createVersion2Receipt(samples.appendEpoch(List.of(), _ -> {})));
  }

  /** Returns the name of client 1000, certified in the last of {@code epochs}. */
  static CertifiedNames certifyNames(SampleRecords samples, List<EpochChange> epochs) {
    ClientNames names =
        ClientNames.newBuilder()
            .addClients(Client.newBuilder().setId(1_000).setName("enrolled"))
            .build();
    return CertifiedNames.newBuilder()
        .setNames(names)
        .setCertificate(
            samples.certifySummary(
                new Roster(epochs.getLast().getMembership()),
                StateSummary.newBuilder().setClientNamesDigest(EnrolledClients.hashNames(names))))
        .build();
  }

  private VerifiableRecord.Builder createVersion2Receipt(List<EpochChange> epochs) {
    return samples.createReceipt(epochs, 0, _ -> {}).setFormatVersion(2).clearEpochs();
  }

  private void addValid(String name, VerifiableRecord.Builder record) {
    addVector(name, "", "", record);
  }

  private void addVector(String name, String rule, String error, VerifiableRecord.Builder record) {
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
