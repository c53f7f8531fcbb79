package example;

import io.cordon.api.EncodedRequest;
import io.cordon.client.ClientKey;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Registers a prescription, claims one fill and prints its history. A second run adds nothing. */
public final class Pharmacy {
  private static final long TIMEOUT_MS = 20_000;

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      System.err.println("usage: Pharmacy GENESIS_FILE KEY_FILE PRESCRIPTION_ID");
      System.exit(2);
    }
    String id = arguments[2];
    long validForMs = Duration.ofDays(90).toMillis();
    try (CordonClient client =
        CordonClient.connect(Path.of(arguments[0]), ClientOptions.DEFAULTS)) {
      ClientKey key = client.loadKey(Path.of(arguments[1]));
      for (PrescriptionRequest request :
          List.of(
              new PrescriptionRequest.Register(id, "P-9", "D1", 30, 3, 0, validForMs),
              new PrescriptionRequest.Authorize(id, "C-77", 30),
              new PrescriptionRequest.History(id, 0))) {
        System.out.println(sendRequest(client, key, request.encode()));
      }
    }
  }

  private static PrescriptionResult sendRequest(
      CordonClient client, ClientKey key, EncodedRequest request) throws IOException {
    int object = request.getObjectIndex(client.getCluster().getObjectCount());
    return switch (client.submitRequest(key, object, request.payload(), TIMEOUT_MS).join()) {
      case Outcome.Certified certified -> PrescriptionResult.decode(certified.getPayload());
      case Outcome.Refused refused -> throw new IOException("not executed: " + refused.reason());
      case Outcome.Unknown unknown ->
          throw new IOException("may have executed: " + unknown.reason());
    };
  }
}
