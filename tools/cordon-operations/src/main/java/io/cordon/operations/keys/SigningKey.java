package io.cordon.operations.keys;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.files.KeyFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** A private key in a file or in a PKCS#11 token. */
public interface SigningKey extends Closeable {
  /** {@code location} is a path or a {@code pkcs11:} URI. */
  static SigningKey openKey(String location) throws IOException {
    return Pkcs11Uri.hasScheme(location)
        ? Pkcs11Key.openKey(Pkcs11Uri.parseUri(location))
        : new FileKey(KeyFile.readKey(Path.of(location)));
  }

  ByteString getPublicKey();

  /** The signer throws {@link java.io.UncheckedIOException} if the token fails. */
  Signer createSigner(ClusterIdentity cluster);

  record FileKey(KeyFile file) implements SigningKey {
    @Override
    public ByteString getPublicKey() {
      return Ed25519.INSTANCE.derivePublicKey(file.privateKey());
    }

    @Override
    public Signer createSigner(ClusterIdentity cluster) {
      return cluster.createSigner(file.privateKey());
    }

    @Override
    public void close() {}
  }
}
