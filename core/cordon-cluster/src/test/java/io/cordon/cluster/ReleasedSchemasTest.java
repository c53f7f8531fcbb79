package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.VersionAnnouncement;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored block counts exactly if it did for the release that first applied it. */
class ReleasedSchemasTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void laterFieldsCountTowardARecordsSizeOnlyFromVersion3(int version) {
    assertThat(
            isBlockApplied(
                version,
                payload ->
                    payload
                        .addMissingBatchesBuilder()
                        .setReplicaId(-1)
                        .setHeight(-1)
                        .setExpiryMs(1)))
        .isEqualTo(version == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aMalformedLaterFieldInvalidatesABlockOnlyFromVersion3(int version) {
    ByteString truncatedVarint = ByteString.fromHex("80");
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(
                OperatorChange.ALLOW_LOSS_OF_OBJECTS_FIELD_NUMBER,
                UnknownFieldSet.Field.newBuilder().addLengthDelimited(truncatedVarint).build())
            .build();

    assertThat(
            isBlockApplied(
                version,
                payload ->
                    payload
                        .addOperatorChangesBuilder()
                        .getChangeBuilder()
                        .setUnknownFields(fields)))
        .isEqualTo(version == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aMalformedFieldOfVersion4InvalidatesNoStoredBlock(int version) {
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(
                OperatorAction.ENROL_CLIENT_FIELD_NUMBER,
                UnknownFieldSet.Field.newBuilder()
                    .addLengthDelimited(ByteString.fromHex("80"))
                    .build())
            .build();
    assertThat(
            isBlockApplied(
                version,
                payload ->
                    payload
                        .addOperatorChangesBuilder()
                        .getChangeBuilder()
                        .addActionsBuilder()
                        .setUnknownFields(fields)))
        .isEqualTo(version < 4);
  }

  @ParameterizedTest
  @CsvSource({"4, 4, true", "4, 5, false", "5, 5, true", "5, 4, false"})
  void aCanonicalBlockMayAnnounceOnlyTheActiveVersion(
      int version, int announcedVersion, boolean isApplied) {
    ByteString announcement =
        VersionAnnouncement.newBuilder()
            .setProtocolVersion(announcedVersion)
            .build()
            .toByteString();
    assertThat(
            isBlockApplied(
                version,
                payload ->
                    payload.mergeFrom(Messages.parseTrusted(Payload.parser(), announcement))))
        .isEqualTo(isApplied);
  }

  private static boolean isBlockApplied(int version, Consumer<Payload.Builder> addRecord) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(version).setDomains(7, 1).setObjects(1, 4));
    driver.applyCommit();
    Member member = driver.getMembers(0).getFirst();
    addRecord.accept(
        driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId()));
    driver.applyCommit();
    return !driver.getMembers(0).contains(member);
  }
}
