package io.cordon.operations.delegate;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import io.cordon.operations.change.ChangeChecks;
import io.cordon.operations.change.ChangePropagation;
import io.cordon.operations.keys.SigningKey;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.setup.ChangeParts;
import io.cordon.setup.ChangeReader;
import io.cordon.setup.ClientKeyDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enrols and revokes pharmacies with a registrar key. */
public record Registrar(
    CordonClient client, SigningKey key, long timeoutMs, Consumer<String> progress) {
  /** Writes the new keys of {@code keys} before the first part is submitted. */
  public Report applyActions(Path actionsFile, @Nullable ClientKeyDirectory keys)
      throws IOException {
    History history = client.fetchHistory(timeoutMs);
    GlobalState globalState = history.state().getGlobalState();
    if (!Delegates.listKeys(globalState.getDelegatesList(), Delegate.Scope.SCOPE_REGISTRAR)
        .contains(key.getPublicKey())) {
      throw new IOException(
          "the key is not a registrar's; operators list those with the action set_registrars");
    }
    ChangeReader.CurrentState current =
        new ChangeReader.CurrentState(
            client.getCluster().getObjectCount(),
            history.state().getRoster(),
            globalState,
            history.listClients(client.getCluster().getGenesis()));
    // Only a change with an expiry is divided. Each part gets its own when it is signed.
    OperatorChange change =
        ChangeReader.readChange(actionsFile, current, keys).toBuilder().setExpiryMs(1).build();
    ChangeChecks.checkRegistrarActions(client.getCluster(), history, change.getActionsList());
    if (keys != null) {
      progress.accept("New keys in " + keys.getDirectory() + ": " + keys.writeNewKeys() + ".");
    }
    int appliedCount = 0;
    String error = "";
    Signer signer = key.createSigner(client.getCluster());
    for (OperatorChange part : ChangeParts.splitChange(change)) {
      History result =
          client
              .getMaintenanceCalls()
              .submitDelegatedChange(part.getActionsList(), key.getPublicKey(), signer, timeoutMs);
      error = result.records().getFirst().getOperatorChange().getError();
      if (!error.isEmpty()) {
        break;
      }
      appliedCount += part.getActionsCount();
      new ChangePropagation(client, progress).waitForHosts(result.state());
    }
    String summary = "Applied %d of %d actions.".formatted(appliedCount, change.getActionsCount());
    return new Report(
        Json.createObject()
            .put("applied", error.isEmpty())
            .put("reason", error)
            .put("action_count", change.getActionsCount())
            .put("applied_action_count", appliedCount),
        List.of(error.isEmpty() ? summary : summary + " The others were refused: " + error),
        error.isEmpty());
  }
}
