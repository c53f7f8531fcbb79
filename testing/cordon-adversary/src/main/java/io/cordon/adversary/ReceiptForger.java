package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import java.util.List;
import java.util.stream.Stream;

/** Alters the result of a receipt, and signs it with every key that the coalition has. */
record ReceiptForger(AttackContext attack) {
  Receipt forgeReceipt(Receipt receipt) {
    Result result =
        receipt.getResult().toBuilder()
            .setPayload(Frames.flipLastBit(receipt.getResult().getPayload()))
            .build();
    ResultHeader header;
    try {
      ByteString root =
          MerkleTree.computeRoot(MessageDigests.hashResult(result), receipt.getPath());
      header = receipt.getHeader().toBuilder().setResultsRoot(root).build();
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("the node's own receipt has an invalid path", e);
    }
    View group = attack.getView().getGroup(header.getShard()).getView();
    Stream<HeaderSignature> colluderSignatures =
        group.getMembersList().stream()
            .filter(member -> attack.coalition().containsHost(member.getHost()))
            .map(member -> signAsReplica(member, header));
    Stream<HeaderSignature> padding =
        receipt.getSignaturesList().stream()
            .filter(signature -> !attack.coalition().containsHost(signature.getHost()));
    attack.countAction("receipts_forged", 1);
    return receipt.toBuilder()
        .setResult(result)
        .setHeader(header)
        .clearEndorsements()
        .addAllEndorsements(endorseAsCoalition(header))
        .addAllEndorsements(receipt.getEndorsementsList())
        .clearSignatures()
        .addAllSignatures(
            Stream.concat(colluderSignatures, padding).limit(Views.getQuorum(group)).toList())
        .build();
  }

  /** A colluder signs as a correct host would: under its replica id, if it has one. */
  private List<HeaderSignature> endorseAsCoalition(ResultHeader header) {
    List<Member> holders = Views.listHolders(attack.getView().getGroup(header.getShard()));
    return attack.coalition().getHosts().stream()
        .map(
            host ->
                Views.findByHost(holders, host) instanceof Member holder
                    ? signAsReplica(holder, header)
                    : signHeader(host, ResultHeaders.Unsigned.createEndorsement(header)))
        .toList();
  }

  private HeaderSignature signAsReplica(Member replica, ResultHeader header) {
    return signHeader(
        replica.getHost(), new ResultHeaders.Unsigned(replica.getReplicaId(), header));
  }

  private HeaderSignature signHeader(int host, ResultHeaders.Unsigned unsigned) {
    return ResultHeaders.signHeaders(attack.coalition().getSigner(host), host, List.of(unsigned))
        .getFirst()
        .getSignature();
  }
}
