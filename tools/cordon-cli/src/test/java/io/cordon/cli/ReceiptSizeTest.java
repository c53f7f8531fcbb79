package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.Json;
import io.cordon.gateway.ReceiptJson;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.EnrolledClients;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.StoredEpochs;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptSizeTest {
  private static final long TIME_MS = 1_800_000_000_000L;

  /** Exceeds the height and the commit index after ten years of 50 rounds a second. */
  private static final long HEIGHT = 1L << 34;

  private static final ByteString DIGEST = ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);
  private static final ServiceCodec CODEC = ServiceCodec.loadCodec("prescriptions");

  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setScheme(Ed25519.INSTANCE)
          .setDomains(40, 10)
          .setObjects(300, 7)
          .build();

  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);

  @TempDir Path directory;

  @Test
  void theLargestRecordIsUnder4KilobytesWith400HostsAfter1000Changes() throws Exception {
    for (int object = 0; object < 300; object++) {
      for (int change = 0; change < 5; change++) {
        authority.changeView(object, List.of(300, 310, 320, 330, 340, 350, 360), TIME_MS);
      }
    }
    authority.enrolClient("shop");
    VerifiedState state = writeResponse(1_000, 1);
    EpochFile.writeEpochs(state.getChain(), directory.resolve("genesis.json"));
    assertThat(Files.size(directory.resolve("response.json"))).isLessThan(4_000);
    // Each epoch has 26 attestations. With 14, its limit is 4,000 bytes, and each adds 125.
    assertThat(Files.size(directory.resolve("epochs.json"))).isLessThan(5_500_000);

    String id = "x".repeat(64);
    PrescriptionRequest.Register terms =
        new PrescriptionRequest.Register(
            id, id, id, Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    // The gateway appends the digest of the JSON request to the session id.
    Request request =
        createRequest(1, new PrescriptionRequest.Get(id).encode()).toBuilder()
            .setSessionId(DIGEST.concat(DIGEST))
            .build();
    OfflineObject object = new OfflineObject(ObjectState.EMPTY);
    executeRequest(object, ByteString.copyFrom(terms.encode().payload()));
    ByteString result = executeRequest(object, request.getPayload());
    Outcome.Certified outcome =
        new Outcome.Certified(
            cluster.signRequest(request), createLargestReceipt(request, result), state);
    Path recordFile = Files.write(directory.resolve("record"), outcome.toRecord().toByteArray());

    assertThat(Files.size(recordFile)).isLessThan(4_000);
    assertThat(
            runCommand(
                    "verify --allow-unendorsed --genesis %s/genesis.json %s", directory, recordFile)
                .assertExitCode(0)
                .output())
        .contains(cluster.getGenesis().getClients(1).getName(), id, "FOUND");

    Receipt endorsed = addLargestEndorsements(outcome.receipt(), state.getRoster());
    Files.write(
        recordFile,
        new Outcome.Certified(outcome.request(), endorsed, state).toRecord().toByteArray());
    assertThat(Files.size(recordFile)).isLessThan(6_550);
    assertThat(
            runCommand("verify --genesis %s/genesis.json %s", directory, recordFile)
                .assertExitCode(0)
                .output())
        .doesNotContain("WARNING");
  }

  @Test
  void aSignerCannotEnlargeAReceiptWithALongerPath() {
    SignedHeader signed =
        createSignedHeader(authority.getView(1).getMembers(0), ResultHeader.getDefaultInstance());
    SignedHeader.Builder longer = signed.toBuilder();
    longer.getSignatureBuilder().getPathBuilder().setLeafCount(33);
    Genesis genesis =
        cluster.getGenesis().toBuilder().setFormatVersion(Limits.GENESIS_FORMAT_VERSION).build();
    ResultHeaders headers = new ResultHeaders(new ClusterIdentity(genesis, Ed25519.INSTANCE));
    assertThatThrownBy(() -> headers.verifyHeader(cluster.getRoster(), longer.build()))
        .hasMessageContaining("33 headers, limit 32");
  }

  @Test
  void verifyAcceptsBothEpochFileVersionsAndNoMissingOutdatedOrAlteredFile() throws Exception {
    VerifiedState state = writeResponse(2, 1);
    Path epochFile = directory.resolve("epochs.json");
    runVerify("").assertExitCode(1);
    EpochFile.writeEpochs(state.getChain().getPrefix(1), directory.resolve("genesis.json"));
    assertThat(runVerify("").assertExitCode(1).parseJson().path("reason").asText())
        .contains("needs epoch 2", "end at 1");
    String text = JsonFiles.formatMessage(EpochFile.encodeEpochs(state.getChain()));
    for (String replacement : List.of("[398, 400]", "[399, 402]", "[399]")) {
      Files.writeString(epochFile, text.replace("[399, 400]", replacement));
      runVerify("").assertExitCode(2);
    }
    Path otherFile = Files.writeString(directory.resolve("other.json"), text);
    runVerify(" --epochs " + otherFile).assertExitCode(0);
    Files.writeString(
        epochFile,
        JsonFiles.formatMessage(
            VerifiableRecord.newBuilder()
                .setFormatVersion(1)
                .addAllEpochs(state.getChain().getChanges())
                .build()));
    runVerify("").assertExitCode(0);
  }

  @Test
  void verifyNamesAnEnrolledClientOnlyFromACertifiedList() throws Exception {
    VerifiedState state = writeResponse(0, authority.enrolClient("shop"));
    ObjectNode report = runVerify("").assertExitCode(0).parseJson();
    assertThat(report.has("client_name")).isFalse();
    assertThat(RecordChecker.describeReport(report).getFirst()).contains("cordon epochs");

    CertifiedNames names =
        CertifiedNames.newBuilder()
            .setCertificate(state.getCertificate())
            .setNames(authority.listClientNames())
            .build();
    EpochFile.writeEpochs(
        state.getChain().withClientNames(names), directory.resolve("genesis.json"));
    report = runVerify("").assertExitCode(0).parseJson();
    assertThat(report.path("client_name").asText()).isEqualTo("shop");
    assertThat(RecordChecker.describeReport(report).getFirst()).contains("(shop)");

    StoredEpochs.Builder forged =
        StoredEpochs.newBuilder().setFormatVersion(2).setClientNames(names);
    forged.getClientNamesBuilder().getNamesBuilder().getClientsBuilder(0).setName("other");
    Files.writeString(directory.resolve("epochs.json"), JsonFiles.formatMessage(forged.build()));
    assertThat(runVerify("").assertExitCode(2).error()).contains("client_names do not match");
    ByteString digest = EnrolledClients.hashNames(forged.getClientNames().getNames());
    forged
        .getClientNamesBuilder()
        .getCertificateBuilder()
        .getStatementBuilder()
        .getSummaryBuilder()
        .setClientNamesDigest(digest);
    Files.writeString(directory.resolve("epochs.json"), JsonFiles.formatMessage(forged.build()));
    assertThat(runVerify("").assertExitCode(2).error()).contains("0 valid attestations");
  }

  private CommandResult runVerify(String options) {
    return runCommand(
        "verify --allow-unendorsed --json --genesis %s/genesis.json %s/response.json" + options,
        directory,
        directory);
  }

  private VerifiedState writeResponse(int changeCount, int clientId) throws Exception {
    for (int change = 0; change < changeCount; change++) {
      authority.replaceHost(399 + change, 1);
    }
    VerifiedState state =
        VerifiedState.verifyState(
            cluster.getIdentity(), null, false, authority.certifyState(TIME_MS));
    ObjectNode fields =
        Json.createObject()
            .put("op", "authorize")
            .put("prescription_id", "RX-100000000")
            .put("claim_id", "C-100000000")
            .put("quantity", 30);
    Request request = createRequest(clientId, CODEC.encodeRequest(Json.convertToMap(fields)));
    ByteString result = ByteString.copyFrom(new byte[] {1, (byte) Status.NOT_FOUND.ordinal()});
    Outcome.Certified outcome =
        new Outcome.Certified(
            SignedRequest.newBuilder().setRequest(request).build(),
            authority.createReceipt(request, result),
            state);
    GenesisFile.writeGenesis(directory.resolve("genesis.json"), cluster.getGenesis());
    Files.write(
        directory.resolve("response.json"),
        Json.encodeTree(ReceiptJson.formatResponse(CODEC, fields, outcome, true)));
    return state;
  }

  private static Request createRequest(int clientId, EncodedRequest encoded) {
    return Request.newBuilder()
        .setClient(clientId)
        .setObject(200)
        .setRequestId(DIGEST)
        .setSessionId(DIGEST)
        .setDeadlineMs(TIME_MS)
        .setRetentionMs(Limits.MAX_RETENTION_MS)
        .setPayload(ByteString.copyFrom(encoded.payload()))
        .build();
  }

  private ByteString executeRequest(OfflineObject object, ByteString payload) {
    Client caller = Client.newBuilder().addRoles(Role.ROLE_REGISTER).build();
    return object
        .executeCall(
            new PrescriptionService(),
            new OfflineObject.Call(
                cluster.getGenesis().getService(), caller, 0, 1, TIME_MS, payload))
        .getPayload();
  }

  private Receipt createLargestReceipt(Request request, ByteString payload) {
    Result result =
        Result.newBuilder()
            .setRequestDigest(MessageDigests.hashRequest(request))
            .setStatus(ResultStatus.RESULT_STATUS_EXECUTED)
            .setPayload(payload)
            .setHeight(HEIGHT)
            .setIndex(Limits.MAX_BATCH_REQUESTS - 1)
            .setLogTimeMs(TIME_MS)
            .build();
    MerkleTree results =
        MessageDigests.buildResultsTree(Collections.nCopies(Limits.MAX_BATCH_REQUESTS, result));
    View view = authority.getView(request.getObject());
    ResultHeader header =
        ResultHeader.newBuilder()
            .setShard(view.getShard())
            .setView(view.getNumber())
            .setHeight(HEIGHT)
            .setOrderHash(DIGEST)
            .setPreviousStateRoot(DIGEST)
            .setStateRoot(DIGEST)
            .setResultsRoot(results.getRoot())
            .build();
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setResult(result)
            .setPath(results.createPath(result.getIndex()))
            .setHeader(header);
    for (Member member : view.getMembersList().subList(0, Views.getQuorum(view))) {
      receipt.addSignatures(createSignedHeader(member, header).getSignature());
    }
    return receipt.build();
  }

  private Receipt addLargestEndorsements(Receipt receipt, Roster roster) {
    Receipt.Builder endorsed = receipt.toBuilder();
    BitSet domains = Endorsements.collectDomains(roster, receipt.getSignaturesList());
    var unsigned =
        Collections.nCopies(
            ResultHeaders.MAX_HEADERS_PER_SIGNATURE,
            ResultHeaders.Unsigned.createEndorsement(receipt.getHeader()));
    while (domains.cardinality() < Endorsements.getRequiredDomainCount(roster)) {
      int host = roster.getActiveHosts(domains.previousClearBit(38)).getFirst();
      domains.set(roster.getDomainOf(host));
      endorsed.addEndorsements(
          ResultHeaders.signHeaders(cluster.createHostSigner(host), host, unsigned)
              .getLast()
              .getSignature());
    }
    return endorsed.build();
  }

  /** The signature covers the largest number of headers. */
  private SignedHeader createSignedHeader(Member member, ResultHeader header) {
    return ResultHeaders.signHeaders(
            cluster.createHostSigner(member.getHost()),
            member.getHost(),
            Collections.nCopies(
                ResultHeaders.MAX_HEADERS_PER_SIGNATURE,
                new ResultHeaders.Unsigned(member.getReplicaId(), header)))
        .getFirst();
  }
}
