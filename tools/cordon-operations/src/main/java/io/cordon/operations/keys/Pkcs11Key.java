package io.cordon.operations.keys;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ALWAYS_AUTHENTICATE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ID;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_LABEL;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EC_EDWARDS_KEY_PAIR_GEN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.Signer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.KeyPairTemplate;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.TokenException;

/** An Ed25519 key that never leaves its token. The JDK's PKCS#11 provider has no EdDSA. */
public final class Pkcs11Key implements SigningKey {
  /** The DER encoding of Ed25519's object identifier, 1.3.101.112. */
  private static final String CURVE_HEX = "06032b6570";

  private static final int ID_BYTES = 16;

  private final Pkcs11Login login;
  private final Session session;
  private final long privateHandle;
  private final boolean needsLoginPerSignature;
  private final ByteString publicKey;

  private Pkcs11Key(Pkcs11Login login, Session session, Pkcs11Uri uri) throws TokenException {
    this.login = login;
    this.session = session;
    privateHandle = findHandle(session, createPrivateTemplate(uri), "private");
    AttributeVector attributes =
        session.getAttrValues(privateHandle, CKA_ID, CKA_LABEL, CKA_ALWAYS_AUTHENTICATE);
    needsLoginPerSignature = Boolean.TRUE.equals(attributes.alwaysAuthenticate());
    // Smart cards give the two halves of a pair one id and different labels.
    AttributeVector template = AttributeVector.newPublicKey(CKK_EC_EDWARDS);
    boolean hasId = attributes.id() != null && attributes.id().length > 0;
    long publicHandle =
        findHandle(
            session,
            hasId ? template.id(attributes.id()) : template.label(attributes.label()),
            "public");
    publicKey = ByteString.copyFrom(session.getAttrValues(publicHandle, CKA_EC_POINT).ecPoint());
    if (!Ed25519.isValidPublicKey(publicKey)) {
      throw new IllegalArgumentException("the pkcs11: URI names a key that is not Ed25519");
    }
  }

  static Pkcs11Key openKey(Pkcs11Uri uri) throws IOException {
    return loadKey(uri, /* generatesPair= */ false);
  }

  /** It never replaces or duplicates an existing key. */
  public static Pkcs11Key generateKey(Pkcs11Uri uri) throws IOException {
    return loadKey(uri, /* generatesPair= */ true);
  }

  @Override
  public ByteString getPublicKey() {
    return publicKey;
  }

  @Override
  public Signer createSigner(ClusterIdentity cluster) {
    return new Signer(cluster.getClusterId(), this::signMessage);
  }

  @Override
  public void close() throws IOException {
    login.close();
  }

  private byte[] signMessage(byte[] message) {
    byte[] signature;
    try {
      session.signInit(new Mechanism(CKM_EDDSA), privateHandle);
      if (needsLoginPerSignature) {
        login.authorizeOperation(session);
      }
      signature = session.sign(message);
    } catch (TokenException e) {
      throw new UncheckedIOException(Pkcs11Login.convertException(e));
    }
    if (!Ed25519.INSTANCE.verifySignature(publicKey, message, ByteString.copyFrom(signature))) {
      throw new UncheckedIOException(
          new IOException("the token's signature does not match its public key"));
    }
    return signature;
  }

  private static Pkcs11Key loadKey(Pkcs11Uri uri, boolean generatesPair) throws IOException {
    Pkcs11Login login = new Pkcs11Login(uri);
    Pkcs11Key key = null;
    try {
      Session session = login.openSession(/* writable= */ generatesPair);
      if (generatesPair) {
        generatePair(login, session, uri);
      }
      key = new Pkcs11Key(login, session, uri);
      return key;
    } catch (TokenException e) {
      throw Pkcs11Login.convertException(e);
    } finally {
      if (key == null) {
        login.close();
      }
    }
  }

  private static void generatePair(Pkcs11Login login, Session session, Pkcs11Uri uri)
      throws TokenException {
    if (session.findAllObjectsSingle(createPrivateTemplate(uri)).length > 0) {
      byte[] existingKey = new Pkcs11Key(login, session, uri).publicKey.toByteArray();
      throw new IllegalArgumentException(
          "the token already has this key; its public key is "
              + Base64.getEncoder().encodeToString(existingKey));
    }
    checkUnused(session, "id", uri.findBytes("id").map(id -> new AttributeVector().id(id)));
    checkUnused(
        session, "object", uri.findText("object").map(label -> new AttributeVector().label(label)));
    byte[] randomId = new byte[ID_BYTES];
    new SecureRandom().nextBytes(randomId);
    KeyPairTemplate template =
        new KeyPairTemplate(CKK_EC_EDWARDS)
            .token(true)
            .signVerify(true)
            .decryptEncrypt(false)
            .unwrapWrap(false)
            .id(uri.findBytes("id").orElse(randomId));
    uri.findText("object").ifPresent(template::labels);
    template.privateKey().private_(true).sensitive(true).extractable(false);
    template.publicKey().ecParams(HexFormat.of().parseHex(CURVE_HEX));
    session.generateKeyPair(new Mechanism(CKM_EC_EDWARDS_KEY_PAIR_GEN), template);
  }

  /** A URI with only that attribute would match two pairs, and neither could sign. */
  private static void checkUnused(
      Session session, String attribute, Optional<AttributeVector> template) throws TokenException {
    if (template.isPresent()
        && session.findAllObjectsSingle(template.get().keyType(CKK_EC_EDWARDS)).length > 0) {
      throw new IllegalArgumentException(
          "the token already has another key with this " + attribute + "; choose an unused one");
    }
  }

  private static AttributeVector createPrivateTemplate(Pkcs11Uri uri) {
    AttributeVector template = AttributeVector.newPrivateKey(CKK_EC_EDWARDS);
    uri.findText("object").ifPresent(template::label);
    uri.findBytes("id").ifPresent(template::id);
    return template;
  }

  private static long findHandle(Session session, AttributeVector template, String keyClass)
      throws TokenException {
    long[] handles = session.findAllObjectsSingle(template);
    if (handles.length != 1) {
      throw new IllegalArgumentException(
          "%d Ed25519 %s keys match the pkcs11: URI, expected 1"
              .formatted(handles.length, keyClass));
    }
    return handles[0];
  }
}
