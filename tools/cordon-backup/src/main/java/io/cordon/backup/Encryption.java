package io.cordon.backup;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.bcpg.SymmetricKeyAlgorithmTags;
import org.bouncycastle.openpgp.PGPEncryptedDataGenerator;
import org.bouncycastle.openpgp.PGPException;
import org.bouncycastle.openpgp.PGPLiteralData;
import org.bouncycastle.openpgp.PGPLiteralDataGenerator;
import org.bouncycastle.openpgp.PGPPublicKey;
import org.bouncycastle.openpgp.api.OpenPGPCertificate;
import org.bouncycastle.openpgp.api.OpenPGPKeyReader;
import org.bouncycastle.openpgp.operator.bc.BcPublicKeyKeyEncryptionMethodGenerator;
import org.bouncycastle.openpgp.operator.jcajce.JcePGPDataEncryptorBuilder;

/** Encrypts files as OpenPGP messages, which any one recipient can read, also with GnuPG. */
public final class Encryption {
  public static final Encryption NONE = new Encryption(List.of());
  static final String FILE_SUFFIX = ".gpg";
  private static final int PACKET_BYTES = 64 << 10;

  private final List<PGPPublicKey> recipients;

  private Encryption(List<PGPPublicKey> recipients) {
    this.recipients = recipients;
  }

  /** Reads the outputs of {@code gpg --export}. Without a file, nothing is encrypted. */
  public static Encryption readPublicKeys(List<Path> files) throws InvalidFileException {
    List<PGPPublicKey> recipients = new ArrayList<>();
    for (Path file : files) {
      for (OpenPGPCertificate certificate : readCertificates(file)) {
        if (certificate.getEncryptionKeys().isEmpty()) {
          throw new InvalidFileException(
              file,
              "has a key that is expired, revoked, dated in the future, self-signed with SHA-1 or not for encryption");
        }
        List<PGPPublicKey> keys =
            certificate.getEncryptionKeys().stream()
                .map(key -> key.getPGPPublicKey())
                .filter(Encryption::isSupported)
                .toList();
        if (keys.isEmpty()) {
          throw new InvalidFileException(
              file,
              "has a key whose algorithm is not supported, such as GnuPG's cv448; add a subkey with 'gpg --quick-add-key FINGERPRINT cv25519 encr'");
        }
        recipients.addAll(keys);
      }
    }
    return new Encryption(recipients);
  }

  private static boolean isSupported(PGPPublicKey key) {
    try {
      new Encryption(List.of(key)).writeContent(OutputStream.nullOutputStream(), _ -> {});
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  boolean isEnabled() {
    return !recipients.isEmpty();
  }

  /** Replaces {@code file} atomically. The name of an encrypted file gets a suffix. */
  void writeFile(Path file, DurableFiles.ContentWriter writer) throws IOException {
    DurableFiles.replacePrivateFile(
        isEnabled() ? getEncryptedPath(file) : file, output -> writeContent(output, writer));
  }

  static Path getEncryptedPath(Path file) {
    return file.resolveSibling(file.getFileName() + FILE_SUFFIX);
  }

  void writeContent(OutputStream output, DurableFiles.ContentWriter writer) throws IOException {
    if (!isEnabled()) {
      writer.writeContent(output);
      return;
    }
    PGPEncryptedDataGenerator generator =
        new PGPEncryptedDataGenerator(
            new JcePGPDataEncryptorBuilder(SymmetricKeyAlgorithmTags.AES_256)
                .setWithIntegrityPacket(true));
    recipients.forEach(
        key -> generator.addMethod(new BcPublicKeyKeyEncryptionMethodGenerator(key)));
    try (OutputStream encrypted = generator.open(output, new byte[PACKET_BYTES]);
        OutputStream literal =
            new PGPLiteralDataGenerator()
                .open(
                    encrypted,
                    PGPLiteralData.BINARY,
                    "",
                    Date.from(Instant.EPOCH),
                    new byte[PACKET_BYTES])) {
      writer.writeContent(literal);
    } catch (PGPException e) {
      throw new IOException("cannot encrypt: " + e.getMessage(), e);
    }
  }

  private static List<OpenPGPCertificate> readCertificates(Path file) throws InvalidFileException {
    byte[] bytes = Decryption.readKeyFile(file);
    List<OpenPGPCertificate> certificates;
    try {
      certificates = new OpenPGPKeyReader().parseCertificates(bytes);
    } catch (IOException | RuntimeException _) {
      certificates = List.of();
    }
    if (certificates.isEmpty()) {
      throw new InvalidFileException(file, "is not an OpenPGP public key, as from 'gpg --export'");
    }
    return certificates;
  }
}
