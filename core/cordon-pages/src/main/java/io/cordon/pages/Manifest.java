package io.cordon.pages;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The committed content of a store. Replacing this file is the only step that changes it.
 *
 * @param liveBytesBySegment the size of the records in each segment that a version reaches
 */
record Manifest(List<StoredRoot> versions, Map<Integer, Integer> liveBytesBySegment) {
  static final String FILE_NAME = "manifest";
  static final String DRAFT_FILE_NAME = "manifest.draft";
  static final Manifest EMPTY = new Manifest(List.of(), Map.of());

  private static final int FORMAT_VERSION = 1;

  static Manifest readManifest(StoreFiles files, long fileBytes) throws IOException {
    byte[] bytes = files.readBytes(FILE_NAME, 0, Math.toIntExact(fileBytes));
    if (!TrailingChecksum.hasValidChecksum(bytes)) {
      throw new IOException("the page store's manifest has a wrong checksum");
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int formatVersion = input.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "the page store's format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    List<StoredRoot> versions = new ArrayList<>();
    for (int count = input.getInt(); count > 0; count--) {
      ByteString hash = ByteString.copyFrom(input, Digests.DIGEST_BYTES);
      versions.add(
          new StoredRoot(
              NodePosition.ROOT, hash, RecordAddress.readAddress(bytes, input.position())));
      input.position(input.position() + RecordAddress.BYTES);
    }
    Map<Integer, Integer> liveBytesBySegment = new TreeMap<>();
    for (int count = input.getInt(); count > 0; count--) {
      liveBytesBySegment.put(input.getInt(), input.getInt());
    }
    return new Manifest(List.copyOf(versions), liveBytesBySegment);
  }

  /** Writes this manifest under {@link #DRAFT_FILE_NAME}, without a sync. */
  void writeDraft(StoreFiles files) throws IOException {
    ByteBuffer output =
        ByteBuffer.allocate(
            3 * Integer.BYTES
                + versions.size() * (Digests.DIGEST_BYTES + RecordAddress.BYTES)
                + liveBytesBySegment.size() * 2 * Integer.BYTES
                + TrailingChecksum.BYTES);
    output.putInt(FORMAT_VERSION).putInt(versions.size());
    for (StoredRoot version : versions) {
      version.hash().copyTo(output);
      version.address().writeAddress(output.array(), output.position());
      output.position(output.position() + RecordAddress.BYTES);
    }
    output.putInt(liveBytesBySegment.size());
    liveBytesBySegment.forEach((id, liveBytes) -> output.putInt(id).putInt(liveBytes));
    files.deleteFile(DRAFT_FILE_NAME);
    files.writeBytes(
        DRAFT_FILE_NAME, 0, ByteBuffer.wrap(TrailingChecksum.writeChecksum(output.array())));
  }
}
