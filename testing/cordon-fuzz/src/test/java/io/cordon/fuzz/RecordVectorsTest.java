package io.cordon.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.gateway.Json;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordVectorsTest {
  private static final Path VECTORS = Path.of("..", "..", "test-vectors");

  static List<RecordVectors.Vector> listVectors() throws InvalidMessageException {
    return new RecordVectors().vectors;
  }

  private static RecordChecker createChecker(String directory) throws IOException {
    Path genesisFile = VECTORS.resolve(directory).resolve(GenesisFile.FILE_NAME);
    return new RecordChecker(
        EpochFile.loadEpochs(
            new ClusterIdentity(GenesisFile.readGenesis(genesisFile), Ed25519.INSTANCE),
            genesisFile));
  }

  @Test
  void theCodeStillWritesTheCommittedBytes(@TempDir Path directory) throws Exception {
    VectorFiles.writeFiles(directory);
    List<Path> names;
    try (Stream<Path> files = Files.walk(directory)) {
      names = files.filter(Files::isRegularFile).map(directory::relativize).toList();
    }
    assertThat(names).hasSize(20);
    for (Path name : names) {
      assertThat(
              Files.mismatch(directory.resolve(name), VECTORS.resolve("generated").resolve(name)))
          .as("first changed byte of %s", name)
          .isEqualTo(-1);
    }
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listVectors")
  void aVectorIsValidOrFailsForItsOwnReason(RecordVectors.Vector vector) throws Exception {
    String directory = vector.containsEpochs() ? VectorFiles.OWN_EPOCHS_DIRECTORY_NAME : "";
    assertVerdict(createChecker("generated/" + directory), vector);
  }

  @Test
  void anEpochFileWithARecordsOwnEpochsDoesNotChangeItsVerdict() throws Exception {
    RecordVectors generator = new RecordVectors();
    List<RecordVectors.Vector> vectors =
        generator.vectors.stream()
            .filter(vector -> vector.containsEpochs() && !vector.rule().matches("[CEF].*"))
            .toList();
    assertThat(vectors).anyMatch(vector -> vector.rule().isEmpty());
    for (RecordVectors.Vector vector : vectors) {
      List<EpochChange> epochs = VerifiableRecord.parseFrom(vector.record()).getEpochsList();
      assertVerdict(
          new RecordChecker(generator.samples.keys.getIdentity().withKnownEpochs(epochs)), vector);
    }
  }

  /** {@code allowsUnendorsed} waives rule R15 and no other. */
  private static void assertVerdict(RecordChecker checker, RecordVectors.Vector vector)
      throws InvalidMessageException {
    for (boolean allowsUnendorsed : List.of(false, true)) {
      boolean forgeable = vector.rule().equals("R15");
      if (vector.rule().isEmpty() || (forgeable && allowsUnendorsed)) {
        ObjectNode report = checker.verifyFile(vector.record(), allowsUnendorsed);
        assertThat(report.path("valid").asBoolean()).isTrue();
        assertThat(report.path("forgeable_by_group").asBoolean()).isEqualTo(forgeable);
        assertThat(RecordChecker.describeReport(report).getLast().contains("captured group"))
            .isEqualTo(forgeable);
      } else {
        assertThatThrownBy(() -> checker.verifyFile(vector.record(), allowsUnendorsed))
            .as(vector.name())
            .isInstanceOf(InvalidMessageException.class)
            .hasMessageContaining(vector.error());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"receipt", "exclusion"})
  void aRecordOfARealClusterVerifies(String kind) throws Exception {
    String directory = "real-" + kind;
    byte[] line = Files.readAllBytes(VECTORS.resolve(directory).resolve(RecordVectors.FILE_NAME));
    ByteString record = ByteString.copyFrom(Json.parseObject(line).path("record").binaryValue());
    assertThat(createChecker(directory).verifyFile(record).path("kind").asText()).isEqualTo(kind);
  }

  static List<RecordVectors.Vector> listGrowthVectors() throws InvalidMessageException {
    return new GrowthVectors(new SampleRecords()).vectors;
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listGrowthVectors")
  void aRecordIsJudgedByTheLargestLaterF(RecordVectors.Vector vector) throws Exception {
    assertVerdict(createChecker("generated/" + GrowthVectors.DIRECTORY_NAME), vector);
  }

  @Test
  void aReceiptOfVersion5OutlastsReadmissions() throws Exception {
    for (RecordVectors.Vector vector : new ReadmissionVectors(new SampleRecords()).vectors) {
      assertVerdict(createChecker("generated/" + ReadmissionVectors.DIRECTORY_NAME), vector);
    }
  }

  @Test
  void aReceiptIsValidOnlyIfItsViewHasTheObject() throws Exception {
    RecordChecker checker = createChecker("generated/" + ShardVectors.DIRECTORY_NAME);
    for (RecordVectors.Vector vector : new ShardVectors().vectors) {
      assertVerdict(checker, vector);
      if (vector.rule().isEmpty()) {
        assertThat(checker.verifyFile(vector.record()).findPath("object").asInt())
            .isEqualTo(ShardVectors.OBJECT);
      }
    }
  }

  @Test
  void retiredKeysNeitherForkTheirEpochNorSignForALaterTime() throws Exception {
    for (RecordVectors.Vector vector : new RetiredKeyVectors(new SampleRecords()).vectors) {
      assertVerdict(createChecker("generated/" + RetiredKeyVectors.DIRECTORY_NAME), vector);
    }
  }

  @Test
  void aGenesisFileOfVersion5RejectsAForkFromBeforeAnIncreaseOfF() throws Exception {
    for (boolean isUpgraded : List.of(false, true)) {
      EpochEndVectors epochEnds = new EpochEndVectors(isUpgraded);
      for (RecordVectors.Vector vector : epochEnds.vectors) {
        assertVerdict(createChecker("generated/" + epochEnds.getDirectoryName()), vector);
      }
    }
  }

  @Test
  @ExpectedFailure(
      reason = "Under a genesis file of an earlier release, f + 1 domains end an epoch",
      messagePattern = "rejection of a forked epoch")
  void aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile() throws Exception {
    ByteString record = listGrowthVectors().getLast().record();
    RecordChecker checker = new RecordChecker(new SampleRecords().keys.getIdentity());
    assertThat(catchThrowable(() -> checker.verifyFile(record)))
        .as("rejection of a forked epoch")
        .isInstanceOf(InvalidMessageException.class);
  }

  /** Domains 0 to 2 are compromised and removed in turn, so only one is hostile at any time. */
  @Test
  void aForkByDomainsThatWereRemovedInTurnIsRejected() throws Exception {
    SampleRecords samples = new SampleRecords();
    List<EpochChange> epochs = List.of();
    for (int domain : List.of(0, 1, 2)) {
      epochs = samples.appendEpoch(epochs, next -> next.getDomainsBuilder(domain).setRemoved(true));
    }
    RecordChecker checker = new RecordChecker(samples.keys.getIdentity().withKnownEpochs(epochs));
    // Those domains sign both certificates, and have the view's first three members.
    VerifiableRecord.Builder record =
        samples.createReceipt(
            samples.appendEpoch(List.of(), _ -> {}), 0, view -> view.setReplicaCount(3));
    record.getReceiptBuilder().getReceiptBuilder().removeSignatures(3);

    assertThat(catchThrowable(() -> checker.verifyFile(record.build().toByteString())))
        .as("rejection of a fork by removed domains")
        .isInstanceOf(InvalidMessageException.class);
  }

  @Test
  void aReceiptThatACapturedGroupBackdatesToProtocolVersion2IsRejected() throws Exception {
    ByteString record =
        listVectors().stream()
            .filter(vector -> vector.name().equals(EndorsementVectors.FORGEABLE_VECTOR_NAME))
            .findFirst()
            .orElseThrow()
            .record();
    RecordChecker checker = createChecker("generated");

    assertThat(catchThrowable(() -> checker.verifyFile(record)))
        .as("rejection of an unendorsed receipt")
        .isInstanceOf(InvalidMessageException.class);
  }
}
