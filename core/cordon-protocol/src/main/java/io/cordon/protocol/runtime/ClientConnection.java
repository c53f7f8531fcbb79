package io.cordon.protocol.runtime;

import com.google.protobuf.ByteString;

/** One client's connection to this host. The peer is anonymous; its requests carry signatures. */
public interface ClientConnection {
  /** Returns a number that no other connection to this process has. */
  long getId();

  /** Returns a number that the connections from one network address share. */
  default long getSourceId() {
    return getId();
  }

  /** Queues an encoded {@code ManagerMessage}, or drops it if the connection is closed or full. */
  void send(ByteString message);

  void close();
}
