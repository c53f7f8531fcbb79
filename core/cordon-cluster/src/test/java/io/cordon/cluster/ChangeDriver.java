package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.List;

/** Signs operator changes and commits them through a {@link LogDriver}. */
record ChangeDriver(LogDriver driver) {
  /** Returns the recorded error. The next commit reports the added hosts as running. */
  String applyChange(OperatorChange.Builder change) {
    int hostCount = driver.clusterState.getRoster().getHostCount();
    SignedOperatorChange signed = signChange(List.of(0, 1), change);
    submitChange(signed);
    boolean mayBeDelayed =
        change.getActionsList().stream()
            .anyMatch(action -> action.hasRemoveHost() || action.hasRemoveDomain());
    driver.runUntil(
        () ->
            driver.clusterState.getGlobalState().getOperatorSequence()
                > signed.getChange().getSequence(),
        mayBeDelayed ? 20_000 : 0);
    reportHostsFrom(hostCount);
    return driver.records.stream()
        .filter(ManagementRecord::hasOperatorChange)
        .toList()
        .getLast()
        .getOperatorChange()
        .getError();
  }

  void reportHostsFrom(int firstHost) {
    Roster roster = driver.clusterState.getRoster();
    for (int host = firstHost; host < roster.getHostCount(); host++) {
      driver.getPayload(roster.getDomainOf(host)).addHostReportsBuilder().setHost(host);
    }
  }

  /** Removes the host of each replica in its own change, which must be accepted. */
  void removeHostsInTurn(List<Member> replicas) {
    for (Member replica : replicas) {
      OperatorChange.Builder change = OperatorChange.newBuilder();
      change
          .addActionsBuilder()
          .setRemoveHost(driver.clusterState.getRoster().getHost(replica.getHost()).getName());
      assertThat(applyChange(change)).isEmpty();
      driver.runUntil(() -> driver.machine.listGroupTransitions().isEmpty(), 5_000);
    }
  }

  OperatorAction.Builder createHostAddition(String domain, int host, int capacity) {
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getAddHostBuilder()
        .setDomain(domain)
        .getHostBuilder()
        .setName("host" + host)
        .setCapacity(capacity)
        .setPublicKey(driver.cluster.getScheme().derivePublicKey(TestCluster.getHostKey(host)));
    return action;
  }

  SignedOperatorChange signChange(List<Integer> operators, OperatorChange.Builder change) {
    change.setSequence(driver.clusterState.getGlobalState().getOperatorSequence());
    ByteString digest = MessageDigests.hashOperatorChange(change.build());

    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder().setChange(change);
    for (int operator : operators) {
      signed
          .addSignaturesBuilder()
          .setKeyIndex(operator)
          .setSignature(
              driver
                  .cluster
                  .createOperatorSigner(operator)
                  .signDigest(Purpose.OPERATOR_CHANGE, digest));
    }
    return signed.build();
  }

  void submitChange(SignedOperatorChange change) {
    PayloadQueue queue = new PayloadQueue();
    queue.addPayload(0, Payload.newBuilder().addOperatorChanges(change).build());
    while (!queue.isEmpty()) {
      driver
          .getPayload(driver.clusterState.getRoster().getActiveDomains().getFirst())
          .mergeFrom(Messages.parseTrusted(Payload.parser(), queue.takePayload(driver.machine)))
          // Version 4 ignores a block that announces a later one.
          .setUnknownFields(UnknownFieldSet.getDefaultInstance());
      if (!queue.isEmpty()) {
        driver.applyCommit();
      }
    }
    driver.runFor(1_100);
  }
}
