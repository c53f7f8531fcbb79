package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientKey;
import io.cordon.protocol.crypto.Digests;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Maps each bearer token to the client key that signs its requests. It is immutable. */
public final class Callers {
  private static final String SCHEME = "Bearer ";

  /** By the token's hash, so the duration of a lookup reveals nothing about a token. */
  private final Map<ByteString, ClientKey> keysByTokenHash = new HashMap<>();

  public Callers(Map<String, ClientKey> keysByToken) {
    keysByToken.forEach((token, key) -> keysByTokenHash.put(hashToken(token), key));
  }

  Optional<ClientKey> findKey(@Nullable String authorization) {
    return authorization != null && authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? Optional.ofNullable(
            keysByTokenHash.get(hashToken(authorization.substring(SCHEME.length()).strip())))
        : Optional.empty();
  }

  Collection<ClientKey> listKeys() {
    return Collections.unmodifiableCollection(keysByTokenHash.values());
  }

  private static ByteString hashToken(String token) {
    return ByteString.copyFrom(Digests.createSha256().digest(token.getBytes(UTF_8)));
  }
}
