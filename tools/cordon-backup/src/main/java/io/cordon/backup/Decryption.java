package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.files.InvalidFileException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.openpgp.PGPCompressedData;
import org.bouncycastle.openpgp.PGPEncryptedData;
import org.bouncycastle.openpgp.PGPEncryptedDataList;
import org.bouncycastle.openpgp.PGPException;
import org.bouncycastle.openpgp.PGPLiteralData;
import org.bouncycastle.openpgp.PGPPrivateKey;
import org.bouncycastle.openpgp.PGPPublicKeyEncryptedData;
import org.bouncycastle.openpgp.PGPSecretKey;
import org.bouncycastle.openpgp.PGPSessionKey;
import org.bouncycastle.openpgp.bc.BcPGPObjectFactory;
import org.bouncycastle.openpgp.operator.bc.BcPBESecretKeyDecryptorBuilder;
import org.bouncycastle.openpgp.operator.bc.BcPGPDigestCalculatorProvider;
import org.bouncycastle.openpgp.operator.bc.BcPublicKeyDataDecryptorFactory;
import org.bouncycastle.openpgp.operator.bc.BcSessionKeyDataDecryptorFactory;
import org.bouncycastle.openpgp.operator.jcajce.JceSessionKeyDataDecryptorFactoryBuilder;

/** Reads files that {@link Encryption} or GnuPG has encrypted, and unencrypted ones. */
public final class Decryption {
  public static final Decryption NONE = new Decryption(Map.of(), Set.of());
  private static final int MAX_KEY_FILE_BYTES = 1 << 20;
  private static final ByteString UTF_8_MARK = ByteString.fromHex("efbbbf");
  private static final List<ByteString> UTF_16_MARKS =
      List.of(ByteString.fromHex("fffe"), ByteString.fromHex("feff"));
  private static final String LOCKED_REASON =
      "cannot be unlocked: --passphrase-file is missing or wrong";

  /** The first bytes of a public-key encrypted session key packet (RFC 9580, section 4.2). */
  private static final Set<Integer> ENCRYPTED_FIRST_BYTES = Set.of(0x84, 0x85, 0x86, 0xc1);

  private final Map<Long, PGPPrivateKey> keysById;
  private final Set<Long> lockedKeyIds;

  private Decryption(Map<Long, PGPPrivateKey> keysById, Set<Long> lockedKeyIds) {
    this.lockedKeyIds = lockedKeyIds;
    this.keysById = keysById;
  }

  /** Reads concatenated outputs of {@code gpg --export-secret-keys}. One key must be unlocked. */
  public static Decryption readSecretKeys(Path file, char[] passphrase)
      throws InvalidFileException {
    List<PGPSecretKey> secretKeys = new ArrayList<>(SecretKeyPackets.parseKeys(readKeyFile(file)));
    secretKeys.removeIf(key -> key.isPrivateKeyEmpty() || !key.getPublicKey().isEncryptionKey());
    if (secretKeys.isEmpty()) {
      throw new InvalidFileException(
          file, "is not an OpenPGP secret key for encryption, as from 'gpg --export-secret-keys'");
    }
    Map<Long, PGPPrivateKey> keysById = new HashMap<>();
    Set<Long> lockedKeyIds = new HashSet<>();
    for (PGPSecretKey key : secretKeys) {
      try {
        keysById.put(
            key.getKeyID(),
            key.extractPrivateKey(
                new BcPBESecretKeyDecryptorBuilder(new BcPGPDigestCalculatorProvider())
                    .build(passphrase)));
      } catch (PGPException e) {
        lockedKeyIds.add(key.getKeyID());
      }
    }
    if (keysById.isEmpty()) {
      throw new InvalidFileException(file, LOCKED_REASON);
    }
    return new Decryption(keysById, lockedKeyIds);
  }

  /** Returns the content of a binary or armored key file, without a byte-order mark. */
  static byte[] readKeyFile(Path file) throws InvalidFileException {
    ByteString content;
    try (InputStream input = Files.newInputStream(file)) {
      content = ByteString.copyFrom(input.readNBytes(MAX_KEY_FILE_BYTES));
    } catch (IOException e) {
      throw InvalidFileException.wrapReadFailure(file, e);
    }
    if (UTF_16_MARKS.stream().anyMatch(content::startsWith)) {
      throw new InvalidFileException(file, "is in UTF-16, expected UTF-8 or a binary key");
    }
    return content.substring(content.startsWith(UTF_8_MARK) ? UTF_8_MARK.size() : 0).toByteArray();
  }

  /**
   * Returns the path under which {@link Encryption#writeFile} has written {@code file}. With keys,
   * a missing file counts as encrypted.
   */
  Path resolvePath(Path file) {
    Path encryptedFile = Encryption.getEncryptedPath(file);
    return !Files.exists(file) && (Files.exists(encryptedFile) || !keysById.isEmpty())
        ? encryptedFile
        : file;
  }

  /** Returns the plaintext. Its integrity is checked when it has been read to its end. */
  InputStream openFile(Path file) throws IOException {
    InputStream input = new BufferedInputStream(Files.newInputStream(file), 64 << 10);
    try {
      input.mark(1);
      boolean isEncrypted = ENCRYPTED_FIRST_BYTES.contains(input.read());
      input.reset();
      return isEncrypted ? openMessage(file, input) : input;
    } catch (IOException | PGPException | RuntimeException e) {
      input.close();
      throw describeDamage(file, e);
    }
  }

  private InputStream openMessage(Path file, InputStream input) throws IOException, PGPException {
    List<String> keyIds = new ArrayList<>();
    boolean hasLockedKey = false;
    for (PGPEncryptedData data :
        (PGPEncryptedDataList) new BcPGPObjectFactory(input).nextObject()) {
      if (data instanceof PGPPublicKeyEncryptedData message) {
        long keyId = message.getKeyIdentifier().getKeyId();
        keyIds.add("%016X".formatted(keyId));
        hasLockedKey |= lockedKeyIds.contains(keyId);
        if (keysById.get(keyId) instanceof PGPPrivateKey key) {
          PGPSessionKey sessionKey =
              message.getSessionKey(new BcPublicKeyDataDecryptorFactory(key));
          // The JDK's AES is faster, but lacks the OCB mode of GnuPG 2.3 and later.
          InputStream packets =
              message.getDataStream(
                  message.isAEAD()
                      ? new BcSessionKeyDataDecryptorFactory(sessionKey)
                      : new JceSessionKeyDataDecryptorFactoryBuilder().build(sessionKey));
          Object packet = new BcPGPObjectFactory(packets).nextObject();
          if (packet instanceof PGPCompressedData compressed) {
            packet = new BcPGPObjectFactory(compressed.getDataStream()).nextObject();
          }
          if (!(packet instanceof PGPLiteralData literal)) {
            throw new PGPException("expected a message without a signature");
          }
          return new Plaintext(file, input, message, packets, literal.getInputStream());
        }
      }
    }
    if (hasLockedKey) {
      throw new InvalidFileException(file, "is encrypted to a key that " + LOCKED_REASON);
    }
    throw new InvalidFileException(
        file,
        "is encrypted to the OpenPGP keys %s; --decryption-key must name one of them"
            .formatted(keyIds));
  }

  private static InvalidFileException describeDamage(Path file, Exception cause) {
    return cause instanceof InvalidFileException invalid
        ? invalid
        : new InvalidFileException(
            file, "is damaged or cannot be decrypted: " + cause.getMessage());
  }

  private static final class Plaintext extends InputStream {
    private final Path file;
    private final InputStream ciphertext;
    private final PGPEncryptedData message;
    private final InputStream packets;
    private final InputStream content;
    private boolean verified;

    Plaintext(
        Path file,
        InputStream ciphertext,
        PGPEncryptedData message,
        InputStream packets,
        InputStream content) {
      this.packets = packets;
      this.file = file;
      this.ciphertext = ciphertext;
      this.message = message;
      this.content = content;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        int count = length == 0 ? 0 : verified ? -1 : content.read(buffer, offset, length);
        if (count < 0 && !verified && !(verifyIntegrity() && ciphertext.read() < 0)) {
          throw new PGPException("its integrity check fails");
        }
        verified |= count < 0;
        return count;
      } catch (IOException | PGPException | RuntimeException e) {
        throw describeDamage(file, e);
      }
    }

    /** An AEAD stream checks its final tag, and throws, when it is read to its end. */
    private boolean verifyIntegrity() throws IOException, PGPException {
      return message.isAEAD() ? packets.read() < 0 : message.verify();
    }

    @Override
    public void close() throws IOException {
      ciphertext.close();
    }
  }
}
