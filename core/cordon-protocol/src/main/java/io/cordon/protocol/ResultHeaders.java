package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import java.util.ArrayList;
import java.util.List;

/**
 * Signs and verifies result headers. One signature covers many headers of a host, so an instance
 * caches the signatures that it has verified. It is thread-safe.
 */
public final class ResultHeaders {
  /** Bounds a signature's Merkle path, so that a receipt with five signers is under 4 KB. */
  public static final int MAX_HEADERS_PER_SIGNATURE = 32;

  /** The limit in a cluster whose genesis file has format_version 1. */
  private static final int MAX_HEADERS_PER_SIGNATURE_IN_VERSION_1 = 256;

  private static final int MAX_CACHED_SIGNATURES = 8192;

  /**
   * A header that the replica {@code replicaId}, or an endorser, has computed. An endorsement has
   * another leaf, so it is valid neither as a member's signature nor in evidence.
   */
  public record Unsigned(long replicaId, ResultHeader header, boolean isEndorsement) {
    public Unsigned(long replicaId, ResultHeader header) {
      this(replicaId, header, /* isEndorsement= */ false);
    }

    public static Unsigned createEndorsement(ResultHeader header) {
      return new Unsigned(/* replicaId= */ 0, header, /* isEndorsement= */ true);
    }
  }

  private record VerifiedRoot(int host, ByteString root) {}

  private final ClusterIdentity cluster;
  private final LruCache<VerifiedRoot, ByteString> verifiedSignatures =
      new LruCache<>(MAX_CACHED_SIGNATURES);

  public ResultHeaders(ClusterIdentity cluster) {
    this.cluster = cluster;
  }

  /** A start header claims no execution: no receipt can use it, and it cannot be disputed. */
  public static boolean isStartHeader(ResultHeader header) {
    return header.getResultsRoot().isEmpty();
  }

  /** Returns the signed form of each of {@code headers}, in order. */
  public static List<SignedHeader> signHeaders(Signer signer, int host, List<Unsigned> headers) {
    List<SignedHeader> signedHeaders = new ArrayList<>(headers.size());
    for (int start = 0; start < headers.size(); start += MAX_HEADERS_PER_SIGNATURE) {
      List<Unsigned> chunk =
          headers.subList(start, Math.min(headers.size(), start + MAX_HEADERS_PER_SIGNATURE));
      MerkleTree tree = new MerkleTree(chunk.stream().map(ResultHeaders::hashLeaf).toList());
      ByteString signature = signer.signDigest(Purpose.RESULT_HEADER, tree.getRoot());
      for (int i = 0; i < chunk.size(); i++) {
        signedHeaders.add(
            SignedHeader.newBuilder()
                .setHeader(chunk.get(i).header())
                .setSignature(
                    HeaderSignature.newBuilder()
                        .setHost(host)
                        .setReplicaId(chunk.get(i).replicaId())
                        .setPath(tree.createPath(i))
                        .setSignature(signature))
                .build());
      }
    }
    return signedHeaders;
  }

  /** Checks that the named host signed the header. It does not check membership of a view. */
  public void verifyHeader(Roster roster, SignedHeader signedHeader)
      throws InvalidMessageException {
    verifyHeader(roster, signedHeader.getHeader(), signedHeader.getSignature());
  }

  /** As {@link #verifyHeader(Roster, SignedHeader)}, for callers that do not report the reason. */
  public boolean isValidHeader(Roster roster, SignedHeader signedHeader) {
    try {
      verifyHeader(roster, signedHeader);
      return true;
    } catch (InvalidMessageException e) {
      return false;
    }
  }

  /** Checks that the named host signed {@code header}. It does not check membership of a view. */
  public void verifyHeader(Roster roster, ResultHeader header, HeaderSignature signature)
      throws InvalidMessageException {
    verifyLeaf(roster, new Unsigned(signature.getReplicaId(), header), signature);
  }

  /** Returns whether the named host signed {@code header}, as an endorser if replica_id is 0. */
  public boolean isValidEndorsement(Roster roster, ResultHeader header, HeaderSignature signature) {
    long replicaId = signature.getReplicaId();
    try {
      verifyLeaf(
          roster, new Unsigned(replicaId, header, /* isEndorsement= */ replicaId == 0), signature);
      return true;
    } catch (InvalidMessageException e) {
      return false;
    }
  }

  private void verifyLeaf(Roster roster, Unsigned leaf, HeaderSignature signature)
      throws InvalidMessageException {
    int maxHeaderCount =
        cluster.getGenesis().getFormatVersion() == 1
            ? MAX_HEADERS_PER_SIGNATURE_IN_VERSION_1
            : MAX_HEADERS_PER_SIGNATURE;
    if (signature.getPath().getLeafCount() > maxHeaderCount) {
      throw new InvalidMessageException(
          "header signature covers %d headers, limit %d",
          signature.getPath().getLeafCount(), maxHeaderCount);
    }
    ByteString root = MerkleTree.computeRoot(hashLeaf(leaf), signature.getPath());
    VerifiedRoot key = new VerifiedRoot(signature.getHost(), root);
    if (!signature.getSignature().equals(verifiedSignatures.get(key))) {
      cluster.verifyHostSignature(
          roster, signature.getHost(), Purpose.RESULT_HEADER, root, signature.getSignature());
      verifiedSignatures.put(key, signature.getSignature());
    }
  }

  private static ByteString hashLeaf(Unsigned leaf) {
    return Digests.computeDigest(
        leaf.isEndorsement() ? Purpose.ENDORSEMENT : Purpose.RESULT_HEADER,
        Digests.encodeLong(leaf.replicaId()),
        leaf.header().toByteString());
  }
}
