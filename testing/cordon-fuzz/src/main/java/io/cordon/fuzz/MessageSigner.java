package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import java.util.Collections;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** Signs mutated messages again, so that they reach the code behind the signature checks. */
record MessageSigner(TestCluster keys, IntPredicate hasHostKey) implements UnaryOperator<Message> {
  @Override
  public Message apply(Message message) {
    return switch (message) {
      case SignedRequest request -> signRequest(request.getRequest());
      case SignedBlockHeader block -> signBlock(block);
      case SignedHeader header when hasHostKey.test(header.getSignature().getHost()) ->
          signHeader(
              header.getSignature().getHost(),
              header.getSignature().getReplicaId(),
              header.getHeader());
      case EncodedBlock block when hasHostKey.test(block.getSignedHeader().getHost()) -> {
        SignedBlockHeader.Builder signed = block.getSignedHeader().toBuilder();
        signed
            .getHeaderBuilder()
            .setContentDigest(Digests.computeDigest(Purpose.BLOCK_CONTENT, block.getContent()));
        yield block.toBuilder().setSignedHeader(signBlock(signed.build())).build();
      }
      default -> message;
    };
  }

  /**
   * A mutant with the id of its original would be a client that reuses ids, unlike the workload.
   */
  private SignedRequest signRequest(Request request) {
    int idBytes = request.getRequestId().size();
    return keys.signRequest(
        idBytes == 0 || idBytes > Limits.MAX_REQUEST_ID_BYTES
            ? request
            : request.toBuilder().setRequestId(MessageDigests.hashRequest(request)).build());
  }

  /** Signs {@code header} among others, so that its path has siblings. */
  SignedHeader signHeader(int host, long replicaId, ResultHeader header) {
    ResultHeaders.Unsigned unsigned = new ResultHeaders.Unsigned(replicaId, header);
    return ResultHeaders.signHeaders(
            keys.createHostSigner(host), host, Collections.nCopies(5, unsigned))
        .get(Math.floorMod(host, 5));
  }

  SignedBlockHeader signBlock(SignedBlockHeader block) {
    if (!hasHostKey.test(block.getHost())) {
      return block;
    }
    ByteString blockId = MessageDigests.hashBlockHeader(block.getHeader());
    return block.toBuilder()
        .setSignature(keys.createHostSigner(block.getHost()).signDigest(Purpose.BLOCK, blockId))
        .build();
  }
}
