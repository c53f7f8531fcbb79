package io.cordon.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * TLS 1.3 from BoringSSL. These contexts accept any single certificate: which host must have signed
 * it depends on the connection, so {@link Handshake} checks that before any application data.
 */
final class TlsContexts {
  private TlsContexts() {}

  /** Returns a context that presents {@code certificate}, or is anonymous if that is null. */
  static SslContext createDialingContext(@Nullable HostCertificate certificate) {
    return buildContext(
        SslContextBuilder.forClient().endpointIdentificationAlgorithm(null), certificate);
  }

  static SslContext createAcceptingContext(HostCertificate certificate) {
    return buildContext(
        SslContextBuilder.forServer(certificate.privateKey(), certificate.certificate())
            .clientAuth(ClientAuth.OPTIONAL),
        certificate);
  }

  private static SslContext buildContext(
      SslContextBuilder builder, @Nullable HostCertificate certificate) {
    OpenSsl.ensureAvailability();
    if (certificate != null) {
      // The key store is in memory only. The default type would spend 10,000 rounds encrypting it.
      builder.keyManager(certificate.privateKey(), certificate.certificate()).keyStoreType("JKS");
    }
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL)
          .protocols("TLSv1.3")
          // A certificate is mostly keys and signatures, so compression only costs time.
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build())
          .trustManager(new SingleCertificateTrustManager())
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("the TLS context cannot be created", e);
    }
  }

  private static final class SingleCertificateTrustManager implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (chain.length != 1) {
        throw new CertificateException(
            "the chain has " + chain.length + " certificates, expected 1");
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
