package io.cordon.operations.delegate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Quarantine;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Quarantines hosts and domains with a responder key. */
public record QuarantineSubmitter(
    CordonClient client, SigningKey key, Duration duration, long timeoutMs) {
  /**
   * Returns once the outcome is certified.
   *
   * @throws IllegalArgumentException for an unknown name or an invalid reason
   */
  public Report quarantineTargets(List<String> names, String reason) throws IOException {
    if (reason.isBlank()
        || ByteString.copyFromUtf8(reason).size() > Quarantines.MAX_REASON_BYTES
        || reason.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "the reason must be one line of 1 to %d bytes".formatted(Quarantines.MAX_REASON_BYTES));
    }
    Roster roster = fetchCheckedState().getRoster();
    for (String name : names) {
      if (roster.findHost(name).isEmpty() && roster.findDomain(name).isEmpty()) {
        throw new IllegalArgumentException("no host or domain has the name " + name);
      }
    }
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getQuarantineBuilder()
        .addAllNames(names)
        .setDurationSeconds((int) duration.toSeconds())
        .setReason(reason);
    History history =
        client
            .getMaintenanceCalls()
            .submitDelegatedChange(
                List.of(action.build()),
                key.getPublicKey(),
                key.createSigner(client.getCluster()),
                timeoutMs);
    return describeOutcome(history, names);
  }

  /** Throws unless the key is a responder's. */
  public VerifiedState fetchCheckedState() throws IOException {
    VerifiedState state = client.fetchStatus(timeoutMs);
    if (!Delegates.listKeys(
            state.getGlobalState().getDelegatesList(), Delegate.Scope.SCOPE_RESPONDER)
        .contains(key.getPublicKey())) {
      throw new IOException(
          "the key is not a responder's; operators list those with the action set_responders");
    }
    return state;
  }

  private Report describeOutcome(History history, List<String> names) {
    String error = history.records().getFirst().getOperatorChange().getError();
    ObjectNode json = Json.createObject().put("applied", error.isEmpty()).put("reason", error);
    ArrayNode entries = json.putArray("quarantines");
    if (!error.isEmpty()) {
      return new Report(
          json, List.of("The quarantine was refused: " + error), /* successful= */ false);
    }
    Roster roster = history.state().getRoster();
    List<String> lines = new ArrayList<>();
    for (Quarantine quarantine : history.state().getGlobalState().getQuarantinesList()) {
      String name = Quarantines.getName(roster, quarantine);
      if (quarantine.getResponderKey().equals(key.getPublicKey())
          && names.stream().anyMatch(name::equalsIgnoreCase)) {
        List<String> hosts =
            Quarantines.listHosts(roster, quarantine).stream()
                .map(host -> roster.getHost(host).getName())
                .toList();
        entries
            .addObject()
            .put("name", name)
            .put("end_time_ms", quarantine.getEndTimeMs())
            .set("hosts", Json.convertToTree(hosts));
        lines.add(
            "Quarantined %s until %s. That covers %s."
                .formatted(
                    name,
                    Instant.ofEpochMilli(quarantine.getEndTimeMs()),
                    String.join(" ", hosts)));
      }
    }
    return new Report(
        json,
        lines.isEmpty() ? List.of("The quarantine was applied, and has ended.") : lines,
        /* successful= */ true);
  }
}
