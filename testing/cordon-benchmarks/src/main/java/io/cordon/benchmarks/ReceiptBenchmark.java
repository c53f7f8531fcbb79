package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.client.ReceiptVerifier;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ShardViews;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.View;
import java.util.Collections;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;

/** The signatures of one request to a group of seven. */
public class ReceiptBenchmark extends BenchmarkDefaults {
  private static final int HEADERS_PER_SIGNATURE = 4;
  private static final int PAYLOAD_BYTES = 48;

  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(7, 1)
          .setObjects(1, 7)
          .setScheme(Ed25519.INSTANCE)
          .build();
  private final ClusterIdentity identity = cluster.getIdentity();
  private final ClientDirectory clients =
      new ClientDirectory(cluster.getGenesis(), identity.getInitialConfig());
  private final Signer hostSigner = cluster.createHostSigner(0);
  private final ReceiptVerifier warmVerifier = new ReceiptVerifier(identity);
  private final SignedRequest request =
      cluster.signRequest(
          Request.newBuilder()
              .setRequestId(Digests.encodeLong(1))
              .setPayload(ByteString.copyFrom(new byte[PAYLOAD_BYTES]))
              .build());
  private Receipt receipt;
  private ReceiptVerifier.CertifiedViews views;

  @Setup
  public void createReceipt() {
    View view =
        new ClusterStateMachine(identity).getInitialRecords().getFirst().getViewChange().getView();
    views =
        new ReceiptVerifier.CertifiedViews(
            cluster.getRoster(), ShardViews.newBuilder().addViews(view).build(), 0);
    ByteString digest = MessageDigests.hashRequest(request.getRequest());
    Result result = Result.newBuilder().setRequestDigest(digest).build();
    MerkleTree results = MessageDigests.buildResultsTree(List.of(result, result));
    ResultHeader header =
        ResultHeader.newBuilder()
            .setView(view.getNumber())
            .setHeight(1)
            .setOrderHash(digest)
            .setPreviousStateRoot(digest)
            .setStateRoot(digest)
            .setResultsRoot(results.getRoot())
            .build();
    Receipt.Builder builder =
        Receipt.newBuilder().setResult(result).setPath(results.createPath(0)).setHeader(header);
    for (Member member : view.getMembersList().subList(0, Views.getQuorum(view))) {
      var unsigned = new ResultHeaders.Unsigned(member.getReplicaId(), header);
      Signer signer = cluster.createHostSigner(member.getHost());
      builder.addSignatures(
          signCopies(signer, member.getHost(), unsigned).getFirst().getSignature());
    }
    receipt = builder.build();
  }

  /** Every member does this once for each request. */
  @Benchmark
  public Client authenticateRequest() throws InvalidMessageException {
    return new RequestAuthenticator(identity).verifyRequest(request, 0, clients);
  }

  /** A host does this once for each commit that orders its batches. */
  @Benchmark
  public List<SignedHeader> signFourHeaders() {
    return signCopies(hostSigner, 0, new ResultHeaders.Unsigned(1, receipt.getHeader()));
  }

  @Benchmark
  public Receipt verifyFirstReceiptOfBatch() throws InvalidMessageException {
    return new ReceiptVerifier(identity).verifyReceipt(request.getRequest(), 0, receipt, views);
  }

  @Benchmark
  public Receipt verifyLaterReceiptOfBatch() throws InvalidMessageException {
    return warmVerifier.verifyReceipt(request.getRequest(), 0, receipt, views);
  }

  private static List<SignedHeader> signCopies(
      Signer signer, int host, ResultHeaders.Unsigned header) {
    return ResultHeaders.signHeaders(
        signer, host, Collections.nCopies(HEADERS_PER_SIGNATURE, header));
  }
}
