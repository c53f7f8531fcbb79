package io.cordon.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/**
 * Cordon's own instance of the AWS-LC provider. An instance reads its system properties when it is
 * constructed, and the application may already have loaded the shared one without an Ed25519 key
 * factory.
 */
public final class NativeProvider {
  private static final String KEY_FACTORY_PROPERTY =
      "com.amazon.corretto.crypto.provider.registerEdKeyFactory";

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
    Throwable loadingError = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (loadingError != null) {
      throw new LoadingError(loadingError);
    }
    String previousValue = System.setProperty(KEY_FACTORY_PROPERTY, "true");
    Provider provider = new AmazonCorrettoCryptoProvider();
    if (previousValue == null) {
      System.clearProperty(KEY_FACTORY_PROPERTY);
    } else {
      System.setProperty(KEY_FACTORY_PROPERTY, previousValue);
    }
    return provider;
  }
}
