package io.cordon.consensus.dag;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.BlockReference;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.BlockHeader;

/** Identifies a block within an epoch. */
public record BlockKey(long round, int domain, ByteString id) {
  public static BlockKey fromReference(BlockReference reference) {
    return new BlockKey(reference.getRound(), reference.getDomain(), reference.getId());
  }

  public static BlockKey fromHeader(BlockHeader header) {
    return new BlockKey(
        header.getRound(), header.getDomain(), MessageDigests.hashBlockHeader(header));
  }

  public BlockReference toReference() {
    return BlockReference.newBuilder().setRound(round).setDomain(domain).setId(id).build();
  }
}
