package io.cordon.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class Ed25519Test {
  // Test 1 of RFC 8032, section 7.1: the signature of the empty message.
  private static final ByteString PRIVATE_KEY =
      ByteString.fromHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
  private static final ByteString PUBLIC_KEY =
      ByteString.fromHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  private static final ByteString SIGNATURE =
      ByteString.fromHex(
          "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
              + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
  private static final byte[] MESSAGE = {};

  private final Ed25519 scheme = Ed25519.INSTANCE;

  @Test
  void matchesTheRfcVector() {
    assertThat(scheme.derivePublicKey(PRIVATE_KEY)).isEqualTo(PUBLIC_KEY);
    assertThat(scheme.createSigningFunction(PRIVATE_KEY).apply(MESSAGE))
        .isEqualTo(SIGNATURE.toByteArray());
    assertThat(scheme.verifySignature(PUBLIC_KEY, MESSAGE, SIGNATURE)).isTrue();
  }

  @Test
  void worksAfterTheApplicationHasInstalledTheProvider() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ApplicationWithProvider.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** It needs a JVM in which nothing has loaded the provider. */
  static final class ApplicationWithProvider {
    public static void main(String[] arguments) {
      AmazonCorrettoCryptoProvider.install();
      new Ed25519Test().matchesTheRfcVector();
    }
  }

  @Test
  void changedOrMalformedInputIsRejectedAndLeavesNoState() {
    for (int i = 0; i < SIGNATURE.size(); i++) {
      assertThat(scheme.verifySignature(PUBLIC_KEY, MESSAGE, flipBit(SIGNATURE, i))).isFalse();
    }
    for (int i = 0; i < PUBLIC_KEY.size(); i++) {
      assertThat(scheme.verifySignature(flipBit(PUBLIC_KEY, i), MESSAGE, SIGNATURE)).isFalse();
    }
    assertThat(scheme.verifySignature(PUBLIC_KEY, new byte[1], SIGNATURE)).isFalse();
    assertThat(scheme.verifySignature(PUBLIC_KEY.substring(1), MESSAGE, SIGNATURE)).isFalse();
    assertThat(scheme.verifySignature(PUBLIC_KEY, MESSAGE, SIGNATURE.substring(1))).isFalse();
    assertThat(scheme.verifySignature(PUBLIC_KEY, MESSAGE, SIGNATURE)).isTrue();
  }

  @Test
  void signatureWithUnreducedScalarIsRejected() {
    BigInteger groupOrder =
        BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    BigInteger scalar = new BigInteger(1, reverseBytes(SIGNATURE.substring(32).toByteArray()));
    ByteString unreduced = ByteString.copyFrom(reverseBytes(scalar.add(groupOrder).toByteArray()));
    ByteString signature = SIGNATURE.substring(0, 32).concat(unreduced);
    assertThat(signature.size()).isEqualTo(SignatureScheme.SIGNATURE_BYTES);
    assertThat(scheme.verifySignature(PUBLIC_KEY, MESSAGE, signature)).isFalse();
  }

  @Test
  void agreesWithTheSharedVectors() throws IOException {
    List<String> rows = Files.readAllLines(Path.of("../../test-vectors/ed25519.csv"));
    assertThat(rows).hasSizeGreaterThan(10);
    for (String row : rows.subList(1, rows.size())) {
      String[] cells = row.split(",", -1);
      assertThat(
              scheme.verifySignature(
                  ByteString.fromHex(cells[2]),
                  ByteString.fromHex(cells[3]).toByteArray(),
                  ByteString.fromHex(cells[4])))
          .as(cells[0])
          .isEqualTo(Boolean.parseBoolean(cells[1]));
    }
  }

  @Test
  void aGeneratedPrivateKeyIsNeverAValidPublicKey() {
    for (int i = 0; i < 200; i++) {
      ByteString privateKey = Ed25519.generatePrivateKey();
      assertThat(Ed25519.isValidPublicKey(privateKey)).isFalse();
      assertThat(Ed25519.isValidPublicKey(scheme.derivePublicKey(privateKey))).isTrue();
    }
  }

  private static byte[] reverseBytes(byte[] bytes) {
    byte[] reversed = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      reversed[i] = bytes[bytes.length - 1 - i];
    }
    return reversed;
  }

  private static ByteString flipBit(ByteString bytes, int index) {
    byte[] changed = bytes.toByteArray();
    changed[index] ^= 1;
    return ByteString.copyFrom(changed);
  }
}
