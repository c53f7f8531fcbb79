package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.Json;
import io.cordon.gateway.ReceiptJson;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptSizeTest {
  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setScheme(Ed25519.INSTANCE)
          .setDomains(40, 10)
          .setObjects(300, 7)
          .build();

  @TempDir Path directory;

  @Test
  void aResponseIsUnder4KilobytesWith400HostsAfter1000Changes() throws Exception {
    VerifiedState state = writeResponse(1_000);
    EpochFile.writeEpochs(state.getChain(), directory.resolve("genesis.json"));
    assertThat(Files.size(directory.resolve("response.json"))).isLessThan(4_000);
    assertThat(Files.size(directory.resolve("epochs.json"))).isLessThan(4_000_000);
    assertThat(runVerify("").assertExitCode(0).parseJson().path("client_name").asText())
        .isEqualTo(cluster.getGenesis().getClients(1).getName());
  }

  @Test
  void verifyAcceptsBothEpochFileVersionsAndNoMissingOutdatedOrAlteredFile() throws Exception {
    VerifiedState state = writeResponse(2);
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
  void aReportWithoutAClientNameNamesTheLookupCommand() throws Exception {
    writeResponse(0);
    ObjectNode report = (ObjectNode) runVerify("").assertExitCode(0).parseJson();
    assertThat(RecordChecker.describeReport(report).getFirst())
        .contains(cluster.getGenesis().getClients(1).getName())
        .doesNotContain("cordon clients");

    report.remove("client_name");
    assertThat(RecordChecker.describeReport(report).getFirst())
        .contains("client 1 ", "'cordon clients' lists the name");
  }

  private CommandResult runVerify(String options) {
    return runCommand(
        "verify --json --genesis %s/genesis.json %s/response.json" + options, directory, directory);
  }

  private VerifiedState writeResponse(int changeCount) throws Exception {
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    for (int change = 0; change < changeCount; change++) {
      authority.replaceHost(399 + change, 1);
    }
    VerifiedState state =
        VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(1));
    ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
    ObjectNode fields =
        Json.createObject()
            .put("op", "authorize")
            .put("prescription_id", "RX-100000000")
            .put("claim_id", "C-100000000")
            .put("quantity", 30);
    ByteString id = ByteString.copyFrom(new byte[32]);
    Request request =
        Request.newBuilder()
            .setClient(1)
            .setRequestId(id)
            .setSessionId(id)
            .setPayload(
                ByteString.copyFrom(codec.encodeRequest(Json.convertToMap(fields)).payload()))
            .build();
    ByteString result = ByteString.copyFrom(new byte[] {1, (byte) Status.NOT_FOUND.ordinal()});
    Outcome.Certified outcome =
        new Outcome.Certified(
            cluster.signRequest(request), authority.createReceipt(request, result), state);
    GenesisFile.writeGenesis(directory.resolve("genesis.json"), cluster.getGenesis());
    Files.write(
        directory.resolve("response.json"),
        Json.encodeTree(ReceiptJson.formatResponse(codec, fields, outcome, true)));
    return state;
  }
}
