package io.cordon.testkit.load;

import static java.util.Objects.requireNonNull;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.setup.ClusterDirectory;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Sends one request as one pharmacy. Thread-safe; the future completes within the timeout. */
@FunctionalInterface
public interface RequestSender {
  CompletableFuture<Outcome> sendRequest(int pharmacy, int object, byte[] payload, long timeoutMs);

  /** Returns a sender that signs with the key of each pharmacy in {@code trace}. */
  static RequestSender createSender(
      CordonClient client, ClusterDirectory directory, List<TraceRequest> trace) {
    Map<Integer, ClientKey> keys =
        trace.stream().map(TraceRequest::pharmacy).distinct().toList().parallelStream()
            .collect(Collectors.toMap(index -> index, index -> loadKey(client, directory, index)));
    return (pharmacy, object, payload, timeoutMs) ->
        client.submitRequest(requireNonNull(keys.get(pharmacy)), object, payload, timeoutMs);
  }

  private static ClientKey loadKey(CordonClient client, ClusterDirectory directory, int pharmacy) {
    if (pharmacy >= client.getCluster().getGenesis().getClientsCount()) {
      throw new InputException(
          "pharmacy " + pharmacy + " of the trace is not a client in the genesis file");
    }
    try {
      return client.loadKey(directory.getClientKeyFile(pharmacy));
    } catch (IOException e) {
      throw new InputException(
          "cannot load the key of pharmacy " + pharmacy + ": " + e.getMessage());
    }
  }
}
