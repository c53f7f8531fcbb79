package io.cordon.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/** Loads AWS-LC. The provider reads its system properties once, so all access goes through here. */
public final class NativeProvider {
  public static final Provider INSTANCE = loadProvider();

  private NativeProvider() {}

  private static Provider loadProvider() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    if (provider.getLoadingError() != null) {
      throw new IllegalStateException(
          "the native cryptography library cannot be loaded", provider.getLoadingError());
    }
    return provider;
  }
}
