package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.DelegateKeys;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Looks up the keys that make one kind of change without the operators. */
public final class Delegates {
  public static final int MAX_KEYS_PER_SCOPE = 16;

  private Delegates() {}

  public static Optional<Delegate> findDelegate(List<Delegate> delegates, ByteString publicKey) {
    return delegates.stream().filter(other -> other.getPublicKey().equals(publicKey)).findFirst();
  }

  public static List<ByteString> listKeys(List<Delegate> delegates, Delegate.Scope scope) {
    return delegates.stream()
        .filter(delegate -> delegate.getScope() == scope)
        .map(Delegate::getPublicKey)
        .toList();
  }

  public static List<Delegate> listInitialDelegates(Genesis genesis) {
    return Stream.concat(
            createDelegates(genesis.getResponders(), Delegate.Scope.SCOPE_RESPONDER),
            createDelegates(genesis.getRegistrars(), Delegate.Scope.SCOPE_REGISTRAR))
        .toList();
  }

  public static Stream<Delegate> createDelegates(DelegateKeys keys, Delegate.Scope scope) {
    return keys.getPublicKeysList().stream()
        .map(key -> Delegate.newBuilder().setPublicKey(key).setScope(scope).build());
  }

  public static boolean isDelegated(OperatorChange change) {
    return !change.getDelegateKey().isEmpty();
  }

  /** Returns {@code responder} or {@code registrar}. */
  public static String formatScope(Delegate.Scope scope) {
    return scope.name().replace("SCOPE_", "").toLowerCase(Locale.ROOT);
  }
}
