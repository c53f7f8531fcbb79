package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import java.util.HashSet;
import java.util.Set;

/** Keeps a restored cluster from trusting a key that one of its predecessors retired. */
public final class RetiredKeys {
  private RetiredKeys() {}

  public static void checkChange(Genesis genesis, OperatorChange change)
      throws InvalidMessageException {
    Set<ByteString> retiredKeys = new HashSet<>(genesis.getRetiredKeysList());
    for (OperatorAction action : change.getActionsList()) {
      Host host = action.getAddHost().getHost();
      if (action.hasAddHost() && retiredKeys.contains(host.getPublicKey())) {
        throw new InvalidMessageException(
            "host %s public_key was retired before the restore", host.getName());
      }
      if (action.getSetOperators().getPublicKeysList().stream().anyMatch(retiredKeys::contains)) {
        throw new InvalidMessageException("an operator key was retired before the restore");
      }
    }
  }
}
