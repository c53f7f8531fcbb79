package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.exchange.LogServer;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.Chunk;
import io.cordon.consensus.proto.RangePage;
import io.cordon.evidence.EvidenceLimits;
import io.cordon.execution.ExecutionLimits;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.probe.ProbedCopy;
import io.cordon.replica.proto.CandidateReport;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.proto.HostActivity;
import io.cordon.replica.proto.MemoryProof;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.simulator.checks.ChannelSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The bounds that the schemas declare, for every message that another party can send. */
class SchemaBoundsTest {
  private static final int MAX_BLOCK_BYTES = LogApplication.MAX_PAYLOAD_BYTES + (8 << 10);

  @Test
  void everyFieldOfAnUntrustedMessageHasABound() {
    // The last two arrive inside byte strings.
    List<Descriptor> types =
        new ArrayList<>(
            List.of(
                ManagerMessage.getDescriptor(),
                Evidence.getDescriptor(),
                HostActivity.getDescriptor()));
    for (Channel channel : Channel.values()) {
      // PayloadSection bounds the records of a Payload, under the rules of each protocol version.
      if (channel != Channel.SUBMISSION) {
        types.add(ChannelSchemas.getType(channel));
      }
    }
    Set<String> missingOptions = new TreeSet<>();

    types.forEach(type -> collectMissingOptions(type, missingOptions));

    assertThat(missingOptions).as("options of cordon/bounds.proto that are missing").isEmpty();
  }

  @Test
  void fieldWithoutABoundIsReported() {
    Set<String> missingOptions = new TreeSet<>();

    collectMissingOptions(ReplicaRecord.getDescriptor(), missingOptions);

    assertThat(missingOptions)
        .contains(
            "cordon.Checkpoint.state_root (max_bytes)",
            "cordon.replica.ReplicaRecord.former_replica_ids (max_count)");
  }

  @Test
  void boundsAdmitTheLargestCluster() {
    assertMaxCount(CertifiedState.getDescriptor(), "views", Limits.MAX_OBJECTS);
    assertMaxCount(CertifiedState.getDescriptor(), "heads", Limits.MAX_OBJECTS);
    assertMaxCount(GlobalState.getDescriptor(), "learners", Limits.MAX_OBJECTS);
    assertMaxCount(GlobalState.getDescriptor(), "purgatory", Limits.MAX_HOSTS);
    assertMaxCount(HostStatus.getDescriptor(), "group_transitions", Limits.MAX_OBJECTS);
    assertMaxCount(MemoryProof.getDescriptor(), "states", Limits.MAX_OBJECTS);
    assertMaxCount(View.getDescriptor(), "members", Limits.MAX_DOMAINS);
    assertMaxCount(CommitCertificate.getDescriptor(), "attestations", Limits.MAX_DOMAINS);
    assertMaxCount(Receipt.getDescriptor(), "signatures", Limits.MAX_REPLICA_COUNT);
    assertMaxCount(Receipt.getDescriptor(), "endorsements", Limits.MAX_DOMAINS);
    // Each domain can have a replica and its successor.
    assertMaxCount(CandidateReport.getDescriptor(), "candidates", 2 * Limits.MAX_DOMAINS);
    assertMaxCount(RequestTags.getDescriptor(), "hosts", 3 * Limits.MAX_DOMAINS);
    // A removed host keeps its entry, which has a key of 32 bytes.
    assertMaxCount(Membership.getDescriptor(), "hosts", Limits.MAX_MEMBERSHIP_BYTES / 32);
  }

  @Test
  void boundsAdmitTheLimitsOfTheSenders() {
    assertThat(MessageBounds.getMaxMessageBytes(Batch.getDescriptor()))
        .isEqualTo(Limits.MAX_BATCH_BYTES);
    assertThat(MessageBounds.getMaxMessageBytes(SignedHeader.getDescriptor()))
        .isEqualTo(Limits.MAX_SIGNED_HEADER_BYTES);
    assertMaxCount(Batch.getDescriptor(), "requests", Limits.MAX_BATCH_REQUESTS);
    assertMaxCount(
        ManagerMessage.getDescriptor(), "further_receipts", Limits.MAX_BATCH_REQUESTS - 1);
    assertMaxCount(ReceiptAudit.getDescriptor(), "headers", Limits.MAX_AUDITED_HEADERS);
    assertMaxCount(Gap.getDescriptor(), "heights", ProbedCopy.MAX_GAP_HEIGHTS);
    assertMaxCount(Demand.getDescriptor(), "batch_heights", ProbedCopy.MAX_GAP_HEIGHTS);
    assertMaxCount(
        RangePage.getDescriptor(), "epoch_changes", LogServer.MAX_EPOCH_CHANGES_PER_PAGE);
    assertMaxCount(WrongExecution.getDescriptor(), "entries", EvidenceLimits.MAX_ORDER_ENTRIES);
    // The outbox counts only the batches.
    assertMaxCount(
        ReplicaMessage.getDescriptor(),
        "batch_tags",
        MessageBounds.getMaxCount(
            ReplicaMessage.getDescriptor(), ReplicaMessage.BATCHES_FIELD_NUMBER));
    assertMaxBytes(
        ReplicaMessage.getDescriptor(),
        "batch_tags",
        Limits.MAX_BATCH_REQUESTS * SessionKeys.TAG_BYTES);
    assertMaxBytes(Result.getDescriptor(), "payload", Limits.MAX_RESULT_PAYLOAD_BYTES);
    assertMaxBytes(
        OperatorChangeOutcome.getDescriptor(), "change", Limits.MAX_OPERATOR_CHANGE_BYTES);
    assertMaxBytes(ManagerMessage.getDescriptor(), "backup_chunk", StateChunk.MAX_ENCODED_BYTES);
    assertMaxBytes(
        HeightProof.getDescriptor(), "state_proof", ExecutionLimits.MAX_BATCH_PROOF_BYTES);
    assertMaxBytes(BlockList.getDescriptor(), "blocks", MAX_BLOCK_BYTES);
    assertMaxBytes(RangePage.getDescriptor(), "blocks", MAX_BLOCK_BYTES);
    assertMaxBytes(Chunk.getDescriptor(), "data", LogServer.PAGE_BYTES);
  }

  private static void assertMaxCount(Descriptor type, String fieldName, int requiredCount) {
    assertThat(MessageBounds.getMaxCount(type.findFieldByName(fieldName)))
        .as("max_count of %s.%s", type.getName(), fieldName)
        .isGreaterThanOrEqualTo(requiredCount);
  }

  private static void assertMaxBytes(Descriptor type, String fieldName, int requiredBytes) {
    assertThat(MessageBounds.getMaxBytes(type.findFieldByName(fieldName)))
        .as("max_bytes of %s.%s", type.getName(), fieldName)
        .isGreaterThanOrEqualTo(requiredBytes);
  }

  private static void collectMissingOptions(Descriptor type, Set<String> missingOptions) {
    for (FieldDescriptor field : type.getFields()) {
      if (MessageBounds.getMaxCount(field) == MessageBounds.UNBOUNDED) {
        missingOptions.add(field.getFullName() + " (max_count)");
      }
      if (MessageBounds.hasBoundedContent(field)) {
        collectMissingOptions(field.getMessageType(), missingOptions);
      } else if ((field.getType() == FieldDescriptor.Type.BYTES
              || field.getType() == FieldDescriptor.Type.STRING)
          && MessageBounds.getMaxBytes(field) == MessageBounds.UNBOUNDED) {
        missingOptions.add(field.getFullName() + " (max_bytes)");
      }
    }
  }
}
