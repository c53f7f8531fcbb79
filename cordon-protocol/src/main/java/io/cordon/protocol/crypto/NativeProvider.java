package io.cordon.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/** Loads AWS-LC. The provider reads its system properties once, so all access goes through here. */
public final class NativeProvider {
  public static final Provider INSTANCE = loadProvider();

  /** An error, so that class initialization passes it on unwrapped. */
  public static final class LoadingError extends Error {
    private static final long serialVersionUID = 1;

    LoadingError(Throwable cause) {
      super(
          "the native cryptography library cannot be loaded from "
              + System.getProperty("java.io.tmpdir")
              + ", which must be writable and not mounted noexec; select another directory with CORDON_JAVA_OPTIONS=-Djava.io.tmpdir=DIR ("
              + cause
              + ")",
          cause);
    }
  }

  private NativeProvider() {}

  private static Provider loadProvider() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    if (provider.getLoadingError() != null) {
      throw new LoadingError(provider.getLoadingError());
    }
    return provider;
  }
}
