package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.BackupChunk;
import io.cordon.protocol.proto.StateOffers;
import java.io.IOException;
import java.util.List;

/** The calls with which a backup reads a cluster. Implementations are thread-safe. */
public interface BackupHosts {
  /** Returns the certified ordered height of the object's shard when the backup started. */
  long getOrderedHeight(int object);

  List<Integer> shuffleStandbys();

  /** Includes the bytes of incomplete replies. */
  long getReceivedBytes(int host);

  /** Returns a verified cluster state that is no older than the backup's start. */
  CertifiedSnapshot fetchSnapshot(int host) throws IOException, InvalidMessageException;

  ByteString fetchChunk(int host, BackupChunk chunk) throws IOException;

  StateOffers fetchStateOffers(int host, int shard, int object) throws IOException;
}
