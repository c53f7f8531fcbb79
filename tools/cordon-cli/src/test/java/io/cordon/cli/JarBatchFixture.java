package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.RuleSet;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ServiceSetting;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Executes batches of a jar under the rules of any release. */
abstract class JarBatchFixture {
  @TempDir Path directory;
  int containmentVersion = ServiceJar.CONTAINMENT_VERSION;
  RuleSet ruleSet = RuleSet.CURRENT;
  List<ServiceSetting> settings = List.of();
  ServiceVersion version;
  TestCluster cluster;
  BatchExecutor executor;

  static List<Long> listCounts(ExecutedBatch executed) {
    return executed.results().stream()
        .map(result -> result.getPayload().asReadOnlyByteBuffer().getLong())
        .toList();
  }

  void installJar(String declarations) throws IOException {
    installJarFile(
        CounterJars.buildJar(directory.resolve("a.jar"), "computeStep(name)", declarations));
  }

  void installJarFile(Path jar) throws IOException {
    version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .addAllSettings(settings)
            .setContainmentVersion(containmentVersion)
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    cluster =
        TestCluster.newBuilder()
            .setObjects(1, 4)
            .customizeGenesis(genesis -> genesis.setService(version))
            .build();
    executor =
        new BatchExecutor(cluster.getIdentity(), new RequestAuthenticator(cluster.getIdentity()));
  }

  ExecutionInput createInput(String... payloads) {
    Batch.Builder batch = Batch.newBuilder();
    for (String payload : payloads) {
      ByteString bytes = ByteString.copyFromUtf8(payload);
      batch.addRequests(
          cluster.signRequest(
              Request.newBuilder().setRequestId(bytes).setPayload(bytes).setDeadlineMs(2).build()));
    }
    ClientDirectory clients =
        new ClientDirectory(cluster.getGenesis(), cluster.getIdentity().getInitialConfig());
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(1)
            .setPreviousOrderHash(cluster.getIdentity().computeInitialOrderHash(0))
            .setBatchDigest(MessageDigests.hashBatch(batch.build()))
            .setLogTimeMs(1)
            .setRecordsChanges(ruleSet != RuleSet.RELEASE_0_3)
            .setIsolatesRequests(ruleSet == RuleSet.CURRENT)
            .setConfigDigest(clients.getConfigDigest())
            .build();
    return new ExecutionInput(entry, batch.build(), clients);
  }

  ExecutedBatch executeBatch(ServiceCatalog host, ExecutionInput input) {
    return executor.executeBatch(
        ObjectState.EMPTY,
        input.entry(),
        input.batch(),
        input.clients(),
        host.findService(version, input.entry(), input.batch()).orElseThrow());
  }
}
