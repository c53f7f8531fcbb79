package io.cordon.backup;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.GnuPg;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.bcpg.AEADAlgorithmTags;
import org.bouncycastle.bcpg.SymmetricKeyAlgorithmTags;
import org.bouncycastle.openpgp.PGPEncryptedDataGenerator;
import org.bouncycastle.openpgp.PGPLiteralData;
import org.bouncycastle.openpgp.PGPLiteralDataGenerator;
import org.bouncycastle.openpgp.api.OpenPGPKeyReader;
import org.bouncycastle.openpgp.operator.bc.BcPGPDataEncryptorBuilder;
import org.bouncycastle.openpgp.operator.bc.BcPublicKeyKeyEncryptionMethodGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptionTest {
  @TempDir Path directory;
  private final byte[] content = "patient P-9\n".repeat(20_000).getBytes(UTF_8);

  @Test
  void eachRecipientAndGnuPgCanDecryptButNoOtherKey() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
      gpg.generateKey("second", "default", "pass phrase");
      gpg.generateKey("other", "future-default", "");
      Path file = encryptContent(content, "first.pub", "second.pub");
      assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain("patient");
      assertThat(decryptFile(file, readKey("first.key", ""))).isEqualTo(content);
      assertThat(decryptFile(file, readKey("second.key", "pass phrase"))).isEqualTo(content);
      assertThatThrownBy(() -> readKey("second.key", "wrong"))
          .hasMessageContaining("--passphrase-file");
      for (Decryption keys : List.of(Decryption.NONE, readKey("other.key", ""))) {
        assertThatThrownBy(() -> decryptFile(file, keys))
            .hasMessageContainingAll("data.gpg", "--decryption-key");
      }

      gpg.runCommand("--output", "plain", "--decrypt", "data.gpg");
      assertThat(directory.resolve("plain")).hasBinaryContent(content);
      gpg.runCommand("--recipient", "first", "--encrypt", "plain");
      assertThat(decryptFile(directory.resolve("plain.gpg"), readKey("first.key", "")))
          .isEqualTo(content);
    }
  }

  @Test
  void unusableKeysAreRefusedByName() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("signing", "ed25519", "");
      gpg.runCommand(
          "--faked-system-time",
          "20200101T000000",
          "--passphrase",
          "",
          "--quick-generate-key",
          "expired",
          "future-default",
          "default",
          "1d");
      gpg.runCommand("--output", "expired.pub", "--export", "expired");
    }
    Files.write(directory.resolve("empty"), new byte[0]);
    Files.write(directory.resolve("text"), content);
    for (String name :
        List.of("signing.pub", "signing.key", "expired.pub", "empty", "text", "missing")) {
      assertThatThrownBy(() -> encryptContent(content, name))
          .isInstanceOf(InvalidFileException.class)
          .hasMessageContaining(name);
      assertThatThrownBy(() -> readKey(name, ""))
          .isInstanceOf(InvalidFileException.class)
          .hasMessageContaining(name);
    }
  }

  @Test
  void aChangedOrTruncatedFileIsRefusedByName() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
    }
    Decryption keys = readKey("first.key", "");
    Path file = encryptContent(content, "first.pub");
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 3;
        offset < intact.length;
        offset += offset < intact.length - 1_000 ? 971 : 13) {
      byte[] changed = intact.clone();
      changed[offset] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(intact, offset))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> decryptFile(file, keys))
            .isInstanceOf(InvalidFileException.class)
            .hasMessageContaining("data.gpg");
      }
    }
  }

  @Test
  void everyKeyOfConcatenatedArmoredExportsIsRead() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "pass phrase");
      gpg.generateKey("second", "future-default", "");
      gpg.runCommand(
          "--passphrase",
          "pass phrase",
          "--armor",
          "--output",
          "first.asc",
          "--export-secret-keys",
          "first");
      gpg.runCommand(
          "--passphrase",
          "",
          "--armor",
          "--output",
          "second.asc",
          "--export-secret-keys",
          "second");
    }
    Files.writeString(
        directory.resolve("both"),
        "\uFEFF" + readText("first.pub") + readText("first.asc") + readText("second.asc"));

    for (String name : List.of("first.pub", "second.pub")) {
      assertThat(decryptFile(encryptContent(content, name), readKey("both", "pass phrase")))
          .isEqualTo(content);
    }
    assertThat(decryptFile(encryptContent(content, "second.pub"), readKey("both", "")))
        .isEqualTo(content);
    assertThatThrownBy(() -> decryptFile(encryptContent(content, "first.pub"), readKey("both", "")))
        .hasMessageContaining("--passphrase-file is missing or wrong");
  }

  @Test
  void anArmoredSecretKeyIsReadWhateverFollowsIt() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
      gpg.runCommand(
          "--passphrase", "", "--armor", "--output", "first.asc", "--export-secret-keys", "first");
    }
    String key = readText("first.asc");
    for (String suffix : List.of("-- \nThe operators\n", key.substring(0, key.length() / 2))) {
      Files.writeString(directory.resolve("mail"), key + suffix);

      assertThat(decryptFile(encryptContent(content, "first.pub"), readKey("mail", "")))
          .isEqualTo(content);
    }
  }

  @Test
  void anArmoredKeyMayHaveAByteOrderMarkAndIsRefusedInUtf16() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
    }
    Files.writeString(directory.resolve("marked"), "\uFEFF" + readText("first.pub"));
    Files.writeString(directory.resolve("wide"), readText("first.pub"), UTF_16);

    assertThat(decryptFile(encryptContent(content, "marked"), readKey("first.key", "")))
        .isEqualTo(content);
    assertThatThrownBy(() -> encryptContent(content, "wide")).hasMessageContaining("UTF-16");
  }

  /** GnuPG 2.3 and later use this mode by default. */
  @Test
  void aFileInOcbModeIsDecryptedUnlessItIsDamaged() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
    }
    PGPEncryptedDataGenerator generator =
        new PGPEncryptedDataGenerator(
            new BcPGPDataEncryptorBuilder(SymmetricKeyAlgorithmTags.AES_256)
                .setWithAEAD(AEADAlgorithmTags.OCB, 12)
                .setUseV5AEAD());
    generator.addMethod(
        new BcPublicKeyKeyEncryptionMethodGenerator(
            new OpenPGPKeyReader()
                .parseCertificate(readText("first.pub"))
                .getEncryptionKeys()
                .getFirst()
                .getPGPPublicKey()));
    Path file = directory.resolve("data.gpg");
    try (OutputStream output = Files.newOutputStream(file);
        OutputStream encrypted = generator.open(output, new byte[4_096]);
        OutputStream literal =
            new PGPLiteralDataGenerator()
                .open(encrypted, PGPLiteralData.BINARY, "", new Date(0), new byte[4_096])) {
      literal.write(content);
    }
    Decryption keys = readKey("first.key", "");

    assertThat(decryptFile(file, keys)).isEqualTo(content);
    byte[] intact = Files.readAllBytes(file);
    for (int offset : List.of(200, intact.length / 2, intact.length - 20, intact.length - 1)) {
      byte[] changed = intact.clone();
      changed[offset] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(intact, offset))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> decryptFile(file, keys)).hasMessageContaining("is damaged");
      }
    }
  }

  /** Appends a packet with the header and size of a Kyber subkey of GnuPG 2.5, and a signature. */
  @Test
  void aSecretKeyWithAKyberSubkeyDecryptsWithItsOtherSubkey() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("first", "future-default", "");
    }
    byte[] subkey =
        HexFormat.of()
            .parseHex(
                "9d13ed056b4300c708000004f1"
                    + "5a".repeat(5_091)
                    + "88100418160a000000000000000101000101");
    Files.write(directory.resolve("first.key"), subkey, StandardOpenOption.APPEND);

    assertThat(decryptFile(encryptContent(content, "first.pub"), readKey("first.key", "")))
        .isEqualTo(content);
  }

  @Test
  void aKeyOfAnUnsupportedAlgorithmIsRefusedWithItsCause() throws IOException {
    Path file = writeCv448Key();

    assertThatThrownBy(() -> Encryption.readPublicKeys(List.of(file)))
        .hasMessageContainingAll("cv448.pub", "algorithm is not supported");
  }

  @Test
  @ExpectedFailure(
      reason = "Bouncy Castle cannot read GnuPG's encoding of a cv448 point",
      messagePattern = "algorithm is not supported")
  void aKeyWithCv448Encrypts() throws IOException {
    Path file = encryptContent(content, writeCv448Key().getFileName().toString());

    assertThat(new String(Files.readAllBytes(file), UTF_8)).isNotEmpty().doesNotContain("patient");
  }

  /** GnuPG 2.5.18 generated this key of type ed448 with cv448, which does not expire. */
  private Path writeCv448Key() throws IOException {
    String key =
        """
        mEkFZZIAgBYAAAA/AytlcQHHcWBS6/JlgvVGdp4nzxLjk3ki6CXJCR7toGp4zcWbX8OlyepXFso0wPNE8NcmD6BH
        MnFCWOAP2GOAtAR0ZXN0iOMFExYKAGMiIQXWXd9mLhkaAqFrcpcUd/FNehEEOmD/tlt8qhgVHSA08gUCZZIAgBsU
        gAAAAAAEAA5tYW51MiwyLjUrMS4xMiwyLDICGwMFCwkIBwICIgIGFQoJCAsCBBYCAwECHgcCF4AAAHN1AcdRrdh1
        8qR0FpP6aGIJwZSHpU1LCHh9UqtkadCh8OAkvPSDKdEYA9cA09yXu8jnlB+pOObsDlAVWQAByJFWEciN7NTCUZnO
        CKfCCZsSsvWaGEiNBPYSw4PHHUyoKGydPIQGIbLq5pZ8W+1AqFrujOQTzfgFALhMBWWSAIASAAAAQgMrZW8BvAk1
        LGwhJ4ZoCqKmLIj/MoCPRszTkZrxaIVANJKqsI4Xwj0jLfoSqTj3hG+0lub0pq5hrfmJrKcoAwEKCYjIBRgWCgBI
        IiEF1l3fZi4ZGgKha3KXFHfxTXoRBDpg/7ZbfKoYFR0gNPIFAmWSAIAbFIAAAAAABAAObWFudTIsMi41KzEuMTIs
        MiwyAhsMAABy5AHIqG5RE9ArvMsT2MW/Mk0FtklPBsAKvlzqQD47trk7kOjxgMKs/OLdLvRE4/zQ4YROufmy7ybS
        lYmAAcUdCe+SVR8pJ+AyJYKtQjndDjloWO+s045NKL3uD7WdGIwMv0MzAYEieXhOtKOQPICaD6pjbyy/NgA=
        """;
    return Files.write(directory.resolve("cv448.pub"), Base64.getMimeDecoder().decode(key));
  }

  private String readText(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }

  private Path encryptContent(byte[] plaintext, String... keyNames) throws IOException {
    Encryption.readPublicKeys(Arrays.stream(keyNames).map(directory::resolve).toList())
        .writeFile(directory.resolve("data"), output -> output.write(plaintext));
    return directory.resolve("data.gpg");
  }

  private Decryption readKey(String name, String passphrase) throws IOException {
    return Decryption.readSecretKeys(directory.resolve(name), passphrase.toCharArray());
  }

  private static byte[] decryptFile(Path file, Decryption keys) throws IOException {
    try (InputStream input = keys.openFile(file)) {
      return input.readAllBytes();
    }
  }
}
