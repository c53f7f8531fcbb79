package io.cordon.protocol.crypto;

import static org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyFull;

import com.google.protobuf.ByteString;
import io.cordon.protocol.LruCache;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.util.Arrays;

/**
 * Ed25519 from AWS-LC. There is no fallback provider: libraries differ in the signatures that they
 * accept, and replicas must agree on every one.
 */
public final class Ed25519 implements SignatureScheme {
  public static final Ed25519 INSTANCE = new Ed25519();

  // The DER encodings of RFC 8410 are these prefixes followed by the raw key.
  private static final ByteString PKCS8_PREFIX =
      ByteString.fromHex("302e020100300506032b657004220420");
  private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b6570032100");
  private static final String ALGORITHM = "Ed25519";
  private static final int MAX_CACHED_KEYS = 1 << 15;
  private static final BigInteger FIELD_PRIME =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER_EIGHT_Y =
      new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);

  /** The y coordinates of the eight points whose order divides 8. */
  private static final Set<BigInteger> SMALL_ORDER_Y =
      Set.of(
          BigInteger.ZERO,
          BigInteger.ONE,
          FIELD_PRIME.subtract(BigInteger.ONE),
          ORDER_EIGHT_Y,
          FIELD_PRIME.subtract(ORDER_EIGHT_Y));

  private final Provider provider = NativeProvider.INSTANCE;
  private final ThreadLocal<Signature> signatures = ThreadLocal.withInitial(this::createSignature);
  private final LruCache<ByteString, PublicKey> publicKeys = new LruCache<>(MAX_CACHED_KEYS);

  private Ed25519() {}

  /**
   * Returns a new private key from the operating system's random source. It is never a valid public
   * key, so pasting it as one is always detected.
   */
  public static ByteString generatePrivateKey() {
    byte[] key = new byte[KEY_BYTES];
    SecureRandom random = new SecureRandom();
    do {
      random.nextBytes(key);
    } while (validatePublicKeyFull(key, 0));
    return ByteString.copyFrom(key);
  }

  /** Returns whether {@code key} is a point of prime order, as every derived public key is. */
  public static boolean isValidPublicKey(ByteString key) {
    return key.size() == KEY_BYTES && validatePublicKeyFull(key.toByteArray(), 0);
  }

  @Override
  public ByteString derivePublicKey(ByteString privateKey) {
    // The Java cryptography API has no operation that derives a public key from a private key.
    return ByteString.copyFrom(
        new Ed25519PrivateKeyParameters(privateKey.toByteArray()).generatePublicKey().getEncoded());
  }

  @Override
  public UnaryOperator<byte[]> createSigningFunction(ByteString privateKey) {
    PrivateKey key = decodePrivateKey(privateKey);
    return message -> {
      try {
        Signature signature = signatures.get();
        signature.initSign(key);
        signature.update(message);
        return signature.sign();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("Ed25519 signing failed", e);
      }
    };
  }

  @Override
  public boolean verifySignature(ByteString publicKey, byte[] message, ByteString signatureBytes) {
    if (publicKey.size() != KEY_BYTES
        || signatureBytes.size() != SIGNATURE_BYTES
        || isWeakPoint(publicKey)
        || isWeakPoint(signatureBytes.substring(0, KEY_BYTES))) {
      return false;
    }
    try {
      Signature signature = signatures.get();
      signature.initVerify(decodePublicKey(publicKey));
      signature.update(message);
      return signature.verify(signatureBytes.toByteArray());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /**
   * Libraries disagree on points of small order and on unreduced coordinates, so both are refused.
   */
  private static boolean isWeakPoint(ByteString point) {
    BigInteger y = new BigInteger(1, Arrays.reverseInPlace(point.toByteArray())).clearBit(255);
    return y.compareTo(FIELD_PRIME) >= 0 || SMALL_ORDER_Y.contains(y);
  }

  private PrivateKey decodePrivateKey(ByteString privateKey) {
    try {
      return KeyFactory.getInstance(ALGORITHM, provider)
          .generatePrivate(new PKCS8EncodedKeySpec(PKCS8_PREFIX.concat(privateKey).toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "privateKey has " + privateKey.size() + " bytes, expected " + KEY_BYTES, e);
    }
  }

  private PublicKey decodePublicKey(ByteString publicKey) throws GeneralSecurityException {
    PublicKey key = publicKeys.get(publicKey);
    if (key == null) {
      key =
          KeyFactory.getInstance(ALGORITHM, provider)
              .generatePublic(new X509EncodedKeySpec(X509_PREFIX.concat(publicKey).toByteArray()));
      publicKeys.put(publicKey, key);
    }
    return key;
  }

  private Signature createSignature() {
    try {
      return Signature.getInstance(ALGORITHM, provider);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(provider.getName() + " has no Ed25519", e);
    }
  }
}
