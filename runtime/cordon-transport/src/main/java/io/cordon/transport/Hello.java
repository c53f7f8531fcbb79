package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * The first message in each direction of a TLS connection. Both sides must have one protocol
 * version.
 *
 * @param minVersion an acceptor of a release before 0.4.0 closes the connection without an answer
 *     if its version is lower
 */
record Hello(int minVersion, int version, ConnectionKind kind, ByteString clusterId) {
  static final int ENCODED_BYTES = 9 + Digests.DIGEST_BYTES;

  private static final int MAGIC = 0x4352444e; // "CRDN"

  /** Every release answers this hello, so the dialer can report the acceptor's version. */
  static Hello createRequest(ConnectionKind kind, ByteString clusterId) {
    return new Hello(1, Limits.MAX_PROTOCOL_VERSION, kind, clusterId);
  }

  Hello createReply() {
    return new Hello(Limits.MAX_PROTOCOL_VERSION, Limits.MAX_PROTOCOL_VERSION, kind, clusterId);
  }

  boolean hasSupportedVersion() {
    return version == Limits.MAX_PROTOCOL_VERSION;
  }

  void checkVersion() throws InvalidMessageException {
    if (!hasSupportedVersion()) {
      throw new InvalidMessageException(
          "the peer's release has protocol version %d, and this one has %d; all managers, gateways and clients need the same release",
          version, Limits.MAX_PROTOCOL_VERSION);
    }
  }

  ByteBuf encodeHello() {
    return Unpooled.buffer(ENCODED_BYTES)
        .writeInt(MAGIC)
        .writeShort(minVersion)
        .writeShort(version)
        .writeByte(kind.getWireId())
        .writeBytes(clusterId.toByteArray());
  }

  /** Consumes a hello, and checks that its sender has the same cluster. */
  static Hello decodeHello(ByteBuf input, ByteString expectedClusterId)
      throws InvalidMessageException {
    int magic = input.readInt();
    int minVersion = input.readUnsignedShort();
    int version = input.readUnsignedShort();
    int kindId = input.readUnsignedByte();
    ByteString clusterId =
        ByteString.copyFrom(ByteBufUtil.getBytes(input.readSlice(Digests.DIGEST_BYTES)));
    if (magic != MAGIC) {
      throw new InvalidMessageException("hello magic is %08x, expected %08x", magic, MAGIC);
    }
    if (!clusterId.equals(expectedClusterId)) {
      throw new InvalidMessageException(
          "the peer's cluster id is %s, expected %s",
          Digests.formatHex(clusterId), Digests.formatHex(expectedClusterId));
    }
    for (ConnectionKind kind : ConnectionKind.values()) {
      if (kind.getWireId() == kindId) {
        return new Hello(minVersion, version, kind, clusterId);
      }
    }
    throw new InvalidMessageException("connection kind %d is unknown", kindId);
  }
}
