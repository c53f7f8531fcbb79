package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.ChangeBlock;

/** A block of changes with its encoding, which a host both hashes and stores. */
public record EncodedBlock(ChangeBlock block, ByteString encoding) {
  public EncodedBlock(ChangeBlock block) {
    this(block, block.toByteString());
  }

  public ByteString computeDigest() {
    return Digests.computeDigest(Purpose.CHANGE_BLOCK, encoding);
  }
}
