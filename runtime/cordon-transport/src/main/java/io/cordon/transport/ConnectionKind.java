package io.cordon.transport;

import io.cordon.protocol.runtime.Channel;

/** What a connection carries. Bulk data has its own connection so that it delays nothing else. */
enum ConnectionKind {
  CONTROL(1),
  BULK(2),
  CLIENT(3);

  private final int wireId;

  ConnectionKind(int wireId) {
    this.wireId = wireId;
  }

  int getWireId() {
    return wireId;
  }

  static ConnectionKind getKindOf(Channel channel) {
    if (channel == Channel.CLIENT) {
      return CLIENT;
    }
    return channel.isBulk() ? BULK : CONTROL;
  }
}
