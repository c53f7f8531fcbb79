package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The first message in each direction of a TLS connection. */
record Hello(int minVersion, int maxVersion, ConnectionKind kind, ByteString clusterId) {
  static final int ENCODED_BYTES = 9 + Digests.DIGEST_BYTES;

  private static final int MAGIC = 0x4352444e; // "CRDN"

  Hello(ConnectionKind kind, ByteString clusterId) {
    this(Limits.MIN_PROTOCOL_VERSION, Limits.MAX_PROTOCOL_VERSION, kind, clusterId);
  }

  ByteBuf encodeHello() {
    return Unpooled.buffer(ENCODED_BYTES)
        .writeInt(MAGIC)
        .writeShort(minVersion)
        .writeShort(maxVersion)
        .writeByte(kind.getWireId())
        .writeBytes(clusterId.toByteArray());
  }

  /** Consumes a hello, and checks that its sender has the same cluster and a common version. */
  static Hello decodeHello(ByteBuf input, ByteString expectedClusterId)
      throws InvalidMessageException {
    int magic = input.readInt();
    int minVersion = input.readUnsignedShort();
    int maxVersion = input.readUnsignedShort();
    int kindId = input.readUnsignedByte();
    ByteString clusterId =
        ByteString.copyFrom(ByteBufUtil.getBytes(input.readSlice(Digests.DIGEST_BYTES)));
    if (magic != MAGIC) {
      throw new InvalidMessageException("hello magic is %08x, expected %08x", magic, MAGIC);
    }
    if (Math.max(minVersion, Limits.MIN_PROTOCOL_VERSION)
        > Math.min(maxVersion, Limits.MAX_PROTOCOL_VERSION)) {
      throw new InvalidMessageException(
          "the peer supports wire versions %d to %d, expected %d to %d",
          minVersion, maxVersion, Limits.MIN_PROTOCOL_VERSION, Limits.MAX_PROTOCOL_VERSION);
    }
    if (!clusterId.equals(expectedClusterId)) {
      throw new InvalidMessageException(
          "the peer's cluster id is %s, expected %s",
          Digests.formatHex(clusterId), Digests.formatHex(expectedClusterId));
    }
    for (ConnectionKind kind : ConnectionKind.values()) {
      if (kind.getWireId() == kindId) {
        return new Hello(minVersion, maxVersion, kind, clusterId);
      }
    }
    throw new InvalidMessageException("connection kind %d is unknown", kindId);
  }
}
