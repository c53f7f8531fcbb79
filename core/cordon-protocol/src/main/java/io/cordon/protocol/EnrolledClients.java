package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClientNames;
import io.cordon.protocol.proto.Genesis;
import java.util.Collection;

/** Derives what a commit certificate states about the clients that were enrolled after genesis. */
public final class EnrolledClients {
  private EnrolledClients() {}

  /** The id of a client in the genesis file is its index. */
  public static boolean isInGenesis(Genesis genesis, int clientId) {
    return Integer.compareUnsigned(clientId, genesis.getClientsCount()) < 0;
  }

  /** Returns the names of {@code clients}, which are sorted by id, that {@code genesis} lacks. */
  public static ClientNames listNames(Genesis genesis, Collection<Client> clients) {
    ClientNames.Builder names = ClientNames.newBuilder();
    for (Client client : clients) {
      if (!isInGenesis(genesis, client.getId())) {
        names.addClientsBuilder().setId(client.getId()).setName(client.getName());
      }
    }
    return names.build();
  }

  /** Returns the value of {@code StateSummary.client_names_digest}. */
  public static ByteString hashNames(ClientNames names) {
    return names.getClientsCount() == 0
        ? ByteString.EMPTY
        : Digests.computeDigest(Purpose.CLIENT_NAMES, names);
  }
}
