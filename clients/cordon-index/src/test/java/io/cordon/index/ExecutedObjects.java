package io.cordon.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.ServiceEntries;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Two objects that execute requests as replicas do, and give their changes and their exports. */
final class ExecutedObjects {
  static final long RETENTION_MS = 20_000;

  private final TestCluster fixture = TestCluster.newBuilder().setObjects(2, 4).build();
  final ClusterIdentity cluster = fixture.getIdentity();
  private final PrescriptionCodec codec = new PrescriptionCodec();
  private final ObjectState[] states = {ObjectState.EMPTY, ObjectState.EMPTY};
  private final List<List<ChangeBlock>> blocks = List.of(new ArrayList<>(), new ArrayList<>());
  int revision = PrescriptionService.REVISION;
  long logTimeMs = 1_000_000;

  void executeRequest(int client, PrescriptionRequest request) {
    logTimeMs += 1_000;
    EncodedRequest encoded = request.encode();
    int object = encoded.getObjectIndex(states.length);
    ServiceVersion.Builder version =
        ServiceVersion.newBuilder().setName(PrescriptionService.NAME).setRevision(revision);
    version
        .addSettingsBuilder()
        .setName(PrescriptionService.RETENTION_SETTING)
        .setValue(Long.toString(revision == 0 ? 0 : RETENTION_MS));
    ClientDirectory clients =
        new ClientDirectory(
            cluster.getGenesis(),
            cluster.getInitialConfig().toBuilder().setService(version).build());
    Request message =
        Request.newBuilder()
            .setClient(client)
            .setObject(object)
            .setRequestId(Digests.encodeLong(logTimeMs))
            .setDeadlineMs(logTimeMs)
            .setPayload(ByteString.copyFrom(encoded.payload()))
            .build();
    ExecutedBatch executed =
        new BatchExecutor(cluster, new RequestAuthenticator(cluster))
            .executeBatch(
                states[object],
                OrderEntry.newBuilder()
                    .setShard(object)
                    .setHeight(logTimeMs)
                    .setLogTimeMs(logTimeMs)
                    .setRecordsChanges(true)
                    .setConfigDigest(clients.getConfigDigest())
                    .build(),
                Batch.newBuilder().addRequests(fixture.signRequest(message)).build(),
                clients,
                new PrescriptionService().findRevision(revision).orElseThrow());
    assertThat(executed.results().getFirst().getStatus())
        .isEqualTo(ResultStatus.RESULT_STATUS_EXECUTED);
    states[object] = executed.state();
    if (revision > 0) {
      executed.changeBlocks().forEach(block -> blocks.get(object).add(block.block()));
    }
  }

  /** Returns all changes of {@code objects} after {@code start}. */
  FeedPage readPage(FeedCursor start, int... objects) {
    List<ChangeRange> ranges = new ArrayList<>();
    FeedCursor cursor = start;
    for (int object : objects) {
      List<ChangeBlock> all = blocks.get(object);
      ObjectCursor end = new ObjectCursor(all.size(), Digests.encodeLong(all.size()), logTimeMs);
      ranges.add(
          new ChangeRange(
              object,
              List.copyOf(all.subList((int) start.objects().get(object).sequence(), all.size())),
              end,
              Optional.empty()));
      cursor = cursor.withObject(object, end);
    }
    return new FeedPage(ranges, cursor);
  }

  /** Inserts the rows that a backup at this time would give. */
  void loadRows(Database database) throws IOException {
    for (int object = 0; object < states.length; object++) {
      ServiceEntries entries =
          new ServiceEntries(states[object], logTimeMs, OptionalLong.of(RETENTION_MS));
      List<ServiceEntries.HashedEntry> visible = new ArrayList<>();
      entries.visitEntries(visible::add);
      ObjectLoader loader = new ObjectLoader(database, object);
      database.runTransaction(
          () -> {
            for (ServiceEntries.HashedEntry entry : visible) {
              Optional<Map<String, Object>> record =
                  codec.exportRecord(entry.value(), entries::findValue);
              if (record.isPresent()) {
                loader.addRecord(loader.convertRecord(record.get()));
              } else {
                loader.addEntry(entry);
              }
            }
            loader.insertRows();
            return loader.getRowCount();
          });
    }
  }
}
