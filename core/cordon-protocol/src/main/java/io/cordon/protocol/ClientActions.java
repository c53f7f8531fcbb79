package io.cordon.protocol;

import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Derives the client entries that operator actions write. */
public final class ClientActions {
  private ClientActions() {}

  /** Returns the entry as operators signed it, if {@code action} writes one. */
  public static Optional<Client> findClient(OperatorAction action) {
    return switch (action.getActionCase()) {
      case PUT_CLIENT -> Optional.of(action.getPutClient());
      case ENROL_CLIENT -> Optional.of(action.getEnrolClient());
      case ROTATE_CLIENT_KEY -> Optional.of(action.getRotateClientKey().getClient());
      default -> Optional.empty();
    };
  }

  /**
   * Returns the entry that {@code action} writes at {@code logTimeMs}. An enrolment gets {@code
   * nextClientId}.
   */
  public static Optional<Client> deriveClient(
      OperatorAction action, int nextClientId, long logTimeMs) {
    return findClient(action)
        .map(
            client ->
                switch (action.getActionCase()) {
                  case ENROL_CLIENT -> client.toBuilder().setId(nextClientId).build();
                  case ROTATE_CLIENT_KEY ->
                      client.toBuilder()
                          .setPreviousKeyExpiryMs(
                              logTimeMs
                                  + 1_000
                                      * Integer.toUnsignedLong(
                                          action.getRotateClientKey().getOverlapSeconds()))
                          .build();
                  default -> client;
                });
  }

  /** Returns the entries that {@code record} wrote, in the order of its actions. */
  public static List<Client> listWrittenClients(ManagementRecord record) {
    OperatorChangeOutcome outcome = record.getOperatorChange();
    List<Client> clients = new ArrayList<>();
    if (outcome.getError().isEmpty()) {
      int enrolmentCount = 0;
      for (OperatorAction action : outcome.getChange().getChange().getActionsList()) {
        int clientId = action.hasEnrolClient() ? outcome.getEnrolledClientIds(enrolmentCount++) : 0;
        deriveClient(action, clientId, record.getLogTimeMs()).ifPresent(clients::add);
      }
    }
    return clients;
  }
}
