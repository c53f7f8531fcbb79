package io.cordon.gateway;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who may use a gateway, and how.
 *
 * @param tls null for plain HTTP, which is for loopback only
 * @param hostNames names besides loopback's that a Host header may have in plain HTTP
 */
public record Access(Callers callers, @Nullable ServerCertificate tls, List<String> hostNames) {

  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)localhost|127(\\.\\d{1,3}){3}|\\[::1]");
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");

  /**
   * Throws {@link IllegalArgumentException} if tokens and requests would cross a network
   * unencrypted.
   */
  public static void checkAddress(InetSocketAddress address, @Nullable ServerCertificate tls) {
    if (!address.getAddress().isLoopbackAddress() && tls == null) {
      throw new IllegalArgumentException(
          address.getHostString() + " is not a loopback address, so it needs --tls-keystore");
    }
  }

  public String getScheme() {
    return tls == null ? "http" : "https";
  }

  /** Refuses DNS rebinding. With TLS, the caller has checked the name against the certificate. */
  boolean isAllowedHost(String header) {
    String name = PORT_SUFFIX.matcher(header).replaceFirst("");
    return tls != null
        || LOOPBACK_HOST.matcher(name).matches()
        || hostNames.stream().anyMatch(name::equalsIgnoreCase);
  }
}
