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

  /** Returns the keys of known algorithms, from the blocks that precede the first invalid one. */
  static List<PGPSecretKey> parseKeys(byte[] file) {
    List<PGPSecretKey> keys = new ArrayList<>();
    try (InputStream input = PGPUtil.getDecoderStream(new ByteArrayInputStream(file))) {
      // An armored stream ends once for each block, but a bulk read continues into the next.
      ByteArrayOutputStream block = new ByteArrayOutputStream();
      do {
        block.reset();
        for (int value = input.read(); value >= 0; value = input.read()) {
          block.write(value);
        }
        keys.addAll(parseBlock(ByteBuffer.wrap(block.toByteArray())));
      } while (block.size() > 0 && input instanceof ArmoredInputStream);
    } catch (IOException | RuntimeException _) {
      // Any text can follow a key. The caller reports a file without one.
    }
    return keys;
  }

  private static List<PGPSecretKey> parseBlock(ByteBuffer packets) throws IOException {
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
