package io.cordon.backup;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.bcpg.ArmoredInputStream;
import org.bouncycastle.bcpg.BCPGInputStream;
import org.bouncycastle.bcpg.SecretKeyPacket;
import org.bouncycastle.openpgp.PGPException;
import org.bouncycastle.openpgp.PGPPublicKey;
import org.bouncycastle.openpgp.PGPSecretKey;
import org.bouncycastle.openpgp.PGPUtil;
import org.bouncycastle.openpgp.operator.bc.BcKeyFingerprintCalculator;

/**
 * Decodes each packet of a key file alone. The library's readers drop a whole key for one subkey of
 * an unknown algorithm, such as Kyber.
 */
final class SecretKeyPackets {
  private static final int NEW_FORMAT_BIT = 0x40;

  private SecretKeyPackets() {}

  /** Returns the keys of known algorithms, and throws if the file is no sequence of packets. */
  static List<PGPSecretKey> parseKeys(byte[] file) throws IOException {
    ByteBuffer packets = ByteBuffer.wrap(removeArmor(file));
    List<PGPSecretKey> keys = new ArrayList<>();
    while (packets.hasRemaining()) {
      int start = packets.position();
      int bodyBytes = readBodyLength(packets);
      packets.position(packets.position() + bodyBytes);
      parseKey(new ByteArrayInputStream(packets.array(), start, packets.position() - start))
          .ifPresent(keys::add);
    }
    return keys;
  }

  private static byte[] removeArmor(byte[] file) throws IOException {
    ByteArrayOutputStream packets = new ByteArrayOutputStream();
    try (InputStream input = PGPUtil.getDecoderStream(new ByteArrayInputStream(file))) {
      // An armored stream ends once for each block.
      long byteCount;
      do {
        byteCount = input.transferTo(packets);
      } while (byteCount > 0 && input instanceof ArmoredInputStream);
    }
    return packets.toByteArray();
  }

  /** Reads a header (RFC 9580, section 4.2). A key file has no partial or indeterminate length. */
  private static int readBodyLength(ByteBuffer packets) throws IOException {
    byte header = packets.get();
    int length;
    if ((header & NEW_FORMAT_BIT) == 0) {
      length =
          switch (header & 3) {
            case 0 -> Byte.toUnsignedInt(packets.get());
            case 1 -> Short.toUnsignedInt(packets.getShort());
            case 2 -> packets.getInt();
            default -> -1;
          };
    } else {
      length = Byte.toUnsignedInt(packets.get());
      if (length >= 224) {
        length = length == 255 ? packets.getInt() : -1;
      } else if (length >= 192) {
        length = ((length - 192) << 8) + Byte.toUnsignedInt(packets.get()) + 192;
      }
    }
    if (header >= 0 || length < 0) {
      throw new IOException("invalid packet header before offset " + packets.position());
    }
    return length;
  }

  private static Optional<PGPSecretKey> parseKey(InputStream packet) {
    try {
      return new BCPGInputStream(packet).readPacket() instanceof SecretKeyPacket key
          ? Optional.of(
              new PGPSecretKey(
                  key,
                  new PGPPublicKey(key.getPublicKeyPacket(), new BcKeyFingerprintCalculator())))
          : Optional.empty();
    } catch (IOException | PGPException | RuntimeException _) {
      return Optional.empty();
    }
  }
}
