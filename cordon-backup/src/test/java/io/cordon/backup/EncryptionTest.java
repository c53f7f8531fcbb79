package io.cordon.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.GnuPg;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
