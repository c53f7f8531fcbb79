package io.cordon.backup;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.backup.proto.ArchiveManifest;
import io.cordon.backup.proto.SegmentHeader;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.ObjectCursor;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.fuzz.ByteMutator;
import io.cordon.fuzz.FuzzTarget;
import io.cordon.fuzz.MessageMutator;
import io.cordon.fuzz.ValuePool;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.FeedCursorRecord;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.StateProof;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;

/**
 * Mutates one file of an archive, usually with a valid checksum. It must be refused by a file's
 * name, or give a restore exactly the certified blocks and time.
 */
public final class ArchiveTarget implements FuzzTarget {
  private static final List<Integer> OBJECTS = List.of(0, 1);
  private static final int SEGMENT_COUNT = 3;
  private static final int BLOCKS_PER_SEGMENT = 5;
  private static final long END_TIME_MS = 1_000;

  private final TestCluster keys = TestCluster.newBuilder().setObjects(OBJECTS.size(), 4).build();
  private final ClusterIdentity cluster = keys.getIdentity();
  private final ScriptedAuthority authority = new ScriptedAuthority(keys);
  private final List<ChangeBlock> blocks = new ArrayList<>();
  private final ValuePool pool = new ValuePool();

  /** The manifest, and then each segment. */
  private final List<List<Message>> messagesByFile = new ArrayList<>();

  public ArchiveTarget() {
    List<ChangeHead> heads = new ArrayList<>();
    OBJECTS.forEach(
        object ->
            heads.add(ChangeChains.createOrigin(cluster.getClusterId(), object, ByteString.EMPTY)));
    for (int number = 1; number <= SEGMENT_COUNT; number++) {
      List<Message> messages = new ArrayList<>();
      messages.add(
          SegmentHeader.newBuilder().setNumber(number).setCursor(createCursor(heads)).build());
      for (int index = 0; index < BLOCKS_PER_SEGMENT; index++) {
        int object = index % heads.size();
        ChangeBlock.Builder block = ChangeChains.startBlock(heads.get(object), blocks.size() + 1L);
        block
            .setObject(object)
            .addChangesBuilder()
            .getRequestBuilder()
            .setPayload(Digests.encodeLong(blocks.size()));
        blocks.add(block.build());
        messages.add(blocks.getLast());
        heads.set(
            object,
            ChangeChains.appendBlock(heads.get(object), new EncodedBlock(blocks.getLast())));
      }
      messagesByFile.add(messages);
    }
    ByteString state =
        StateRecord.newBuilder()
            .setMembership(keys.getRoster().getMembership())
            .build()
            .toByteString();
    ArchiveManifest.Builder manifest =
        ArchiveManifest.newBuilder()
            .setFormatVersion(ArchiveFiles.FORMAT_VERSION)
            .setSegmentCount(SEGMENT_COUNT)
            .setCursor(createCursor(heads))
            .setStateProof(
                StateProof.newBuilder()
                    .setFormatVersion(Limits.STATE_PROOF_FORMAT_VERSION)
                    .setCertificate(authority.certifyClusterState(state, END_TIME_MS))
                    .setClusterState(state)
                    .build()
                    .toByteString());
    OBJECTS.forEach(object -> manifest.addHeads(certifyHead(object, heads.get(object))));
    messagesByFile.addFirst(List.of(manifest.build()));
    messagesByFile.forEach(messages -> messages.forEach(pool::addMessage));
  }

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) throws IOException {
    ArchiveFiles files = new ArchiveFiles(cluster, Files.createTempDirectory("cordon-fuzz"));
    boolean verified = false;
    try {
      int mutatedNumber = random.nextInt(messagesByFile.size());
      for (int number = 0; number < messagesByFile.size(); number++) {
        Path file = number == 0 ? files.getManifestFile() : files.getSegmentFile(number);
        List<Message> messages = messagesByFile.get(number);
        ByteString content =
            number == mutatedNumber
                ? encodeMutant(random, messages)
                : compressMessages(encodeMessages(messages));
        Files.createDirectories(file.getParent());
        Files.write(file, content.toByteArray());
      }
      try {
        // With fewer changes, it is a valid archive that starts later.
        verified =
            ArchiveVerifier.verifyArchive(files, OBJECTS, Decryption.NONE, false, _ -> {})
                    .changeCount()
                == blocks.size();
      } catch (InvalidFileException e) {
        counters.accept("verify_rejected");
      }
      checkRestoredBlocks(files);
      counters.accept("accepted");
    } catch (InvalidFileException e) {
      checkInvariant(!verified, "a restore refuses a verified archive: %s", e);
      counters.accept("rejected");
    } finally {
      try (Stream<Path> paths = Files.walk(files.directory())) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private void checkRestoredBlocks(ArchiveFiles files) throws IOException {
    List<ObjectCursor> start = FeedCursor.createAtEmptyState(cluster).objects();
    ArchiveVerifier verifier =
        new ArchiveVerifier(
            files,
            ArchiveEnd.verifyManifest(files, OBJECTS, false),
            Decryption.NONE,
            Map.of(0, start.get(0), 1, start.get(1)));
    List<ChangeBlock> restored = new ArrayList<>();
    FeedSummary summary =
        verifier.verifySegments(verifier.findFirstSegment(), restored::add, _ -> {});
    checkInvariant(
        sortByObject(restored).equals(sortByObject(blocks))
            && summary.completeUntilMs() == END_TIME_MS - 1,
        "a mutant gave other blocks or another time: %s",
        summary);
  }

  /** Objects have no order between them. */
  private static List<ChangeBlock> sortByObject(List<ChangeBlock> blocks) {
    return blocks.stream().sorted(Comparator.comparingInt(ChangeBlock::getObject)).toList();
  }

  private ByteString encodeMutant(RandomGenerator random, List<Message> messages)
      throws IOException {
    List<ByteString> encodings = new ArrayList<>(encodeMessages(messages));
    int index = random.nextInt(messages.size());
    switch (random.nextInt(10)) {
      case 0 -> {
        return ByteMutator.mutateBytes(random, compressMessages(encodings));
      }
      case 1 -> encodings.subList(index, random.nextInt(index, messages.size()) + 1).clear();
      case 2 ->
          encodings.add(
              index,
              ByteMutator.drawElement(random, ByteMutator.drawElement(random, messagesByFile))
                  .toByteString());
      default ->
          encodings.set(
              index,
              new MessageMutator(random, pool, message -> message)
                  .encodeMutant(messages.get(index)));
    }
    return compressMessages(encodings);
  }

  private static List<ByteString> encodeMessages(List<Message> messages) {
    return messages.stream().map(Message::toByteString).toList();
  }

  private static ByteString compressMessages(List<ByteString> encodings) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(new DeflaterOutputStream(content))) {
      for (ByteString encoding : encodings) {
        output.writeInt(encoding.size());
        encoding.writeTo(output);
      }
    }
    return ByteString.copyFrom(content.toByteArray());
  }

  private FeedCursorRecord createCursor(List<ChangeHead> heads) {
    return new FeedCursor(
            cluster.getClusterId(), heads.stream().map(ObjectCursor::fromHead).toList())
        .toRecord();
  }

  private VerifiableRecord certifyHead(int object, ChangeHead head) {
    Request request =
        Request.newBuilder()
            .setObject(object)
            .setRequestId(Digests.encodeLong(object))
            .setDeadlineMs(END_TIME_MS)
            .setReadsChangeHead(true)
            .build();
    Result result =
        Result.newBuilder()
            .setRequestDigest(MessageDigests.hashRequest(request))
            .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
            .setPayload(head.toByteString())
            .setHeight(1)
            .setLogTimeMs(END_TIME_MS)
            .build();
    View view = authority.getView(object);
    CertifiedState state = authority.certifyState(END_TIME_MS);
    return VerifiableRecord.newBuilder()
        .setFormatVersion(2)
        .setReceipt(
            ReceiptRecord.newBuilder()
                .setRequest(SignedRequest.newBuilder().setRequest(request))
                .setReceipt(
                    authority.signResult(
                        result, view, view.getMembersList().subList(0, Views.getQuorum(view))))
                .setViews(state.getViews(object))
                .setViewsPath(
                    MessageDigests.buildViewsTree(state.getViewsList()).createPath(object))
                .setCertificate(state.getCertificate()))
        .build();
  }
}
