package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.NativeProvider;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Host;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Encoding;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/**
 * A per-process P-256 TLS key and its self-signed certificate. An extension holds the host index
 * and the host key's signature over the TLS public key. TLS proves possession of the TLS key, so
 * that signature alone authenticates the peer; names and validity dates carry no meaning.
 */
record HostCertificate(PrivateKey privateKey, X509Certificate certificate) {
  /** An object identifier derived from a UUID (ITU-T X.667), which needs no registration. */
  private static final String BINDING_OID = "2.25.211590473108541937294163310748569301857";

  private static final int BINDING_BYTES = Integer.BYTES + SignatureScheme.SIGNATURE_BYTES;

  /** A certificate's unverified claim to belong to {@code host}. */
  record Binding(int host, ByteString digest, ByteString signature) {
    void verifySignature(ClusterIdentity cluster, Host expectedHost)
        throws InvalidMessageException {
      if (!cluster.isValidSignature(
          expectedHost.getPublicKey(), Purpose.TLS_KEY, digest, signature)) {
        throw new InvalidMessageException(
            "the certificate is not signed by the key of host %s for this cluster",
            expectedHost.getName());
      }
    }
  }

  static HostCertificate generateCertificate(int host, Signer signer) {
    try {
      // The JDK's provider first computes a table, which delays a manager's start.
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", NativeProvider.INSTANCE);
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      ByteBuffer binding = ByteBuffer.allocate(BINDING_BYTES).putInt(host);
      signer
          .signDigest(Purpose.TLS_KEY, computeDigest(host, keys.getPublic().getEncoded()))
          .copyTo(binding);
      return new HostCertificate(keys.getPrivate(), signCertificate(keys, binding.array()));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("the TLS certificate cannot be generated", e);
    }
  }

  static Binding parseBinding(X509Certificate certificate) throws InvalidMessageException {
    byte[] extension = certificate.getExtensionValue(BINDING_OID);
    byte[] binding =
        extension == null ? new byte[0] : ASN1OctetString.getInstance(extension).getOctets();
    if (binding.length != BINDING_BYTES) {
      throw new InvalidMessageException(
          "the certificate's host binding has %d bytes, expected %d",
          binding.length, BINDING_BYTES);
    }
    ByteBuffer buffer = ByteBuffer.wrap(binding);
    int host = buffer.getInt();
    return new Binding(
        host,
        computeDigest(host, certificate.getPublicKey().getEncoded()),
        ByteString.copyFrom(buffer));
  }

  private static ByteString computeDigest(int host, byte[] subjectPublicKeyInfo) {
    return Digests.computeDigest(
        Purpose.TLS_KEY, Digests.encodeLong(host), ByteString.copyFrom(subjectPublicKeyInfo));
  }

  private static X509Certificate signCertificate(KeyPair keys, byte[] binding)
      throws GeneralSecurityException, IOException {
    AlgorithmIdentifier algorithm = new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
    X500Name name = new X500Name("CN=cordon");
    V3TBSCertificateGenerator generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(new ASN1Integer(1));
    generator.setSignature(algorithm);
    generator.setIssuer(name);
    generator.setSubject(name);
    generator.setStartDate(new Time(Date.from(Instant.EPOCH)));
    generator.setEndDate(new Time(Date.from(Instant.parse("9999-12-31T23:59:59Z"))));
    generator.setSubjectPublicKeyInfo(
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded()));
    generator.setExtensions(
        new Extensions(new Extension(new ASN1ObjectIdentifier(BINDING_OID), false, binding)));
    TBSCertificate content = generator.generateTBSCertificate();

    Signature signature = Signature.getInstance("SHA256withECDSA", NativeProvider.INSTANCE);
    signature.initSign(keys.getPrivate());
    signature.update(content.getEncoded(ASN1Encoding.DER));
    ASN1Encodable[] fields = {content, algorithm, new DERBitString(signature.sign())};
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(new DERSequence(fields).getEncoded()));
  }
}
