package io.cordon.consensus.dag;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.consensus.proto.StatementAttestation;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EncodingArena;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded block, whose value never changes. Its content aliases its encoding. The parent
 * accessors require that {@link #validateStructure} has passed.
 */
public final class Block {
  public static final int MAX_ATTESTATIONS = 8;
  static final int MAX_ENCODED_BYTES = LogApplication.MAX_PAYLOAD_BYTES + (8 << 10);

  /** Keeps arithmetic on rounds, and the storage keys made from them, from overflowing. */
  static final long MAX_ROUND = 1L << 42;

  /** The ids of a block's parents, their digest, and their encoding as a field of the block. */
  public record ParentIds(ByteString ids, ByteString digest, ByteString field) {
    public static ParentIds fromIds(ByteString ids) {
      ByteString field = EncodedBlock.newBuilder().setParentIds(ids).build().toByteString();
      return new ParentIds(field.substring(field.size() - ids.size()), hashParentIds(ids), field);
    }
  }

  /**
   * The decoded form.
   *
   * @param receivedEncoding the encoding in which the block arrived, which can be compact
   */
  private record Parts(
      ByteString encoding,
      ByteString receivedEncoding,
      EncodedBlock message,
      BlockContent content,
      ByteBuffer parentIdBytes) {
    static Parts decodeParts(ByteString encoding) throws InvalidMessageException {
      EncodedBlock message = Messages.parseAliased(EncodedBlock.parser(), encoding);
      BlockContent content = Messages.parseAliased(BlockContent.parser(), message.getContent());
      return new Parts(
          encoding,
          encoding,
          message,
          content,
          message.getParentIds().asReadOnlyByteBuffer().slice());
    }

    Parts addParentIds(ParentIds parents) {
      return new Parts(
          encoding.concat(parents.field()),
          encoding,
          message.toBuilder().setParentIds(parents.ids()).build(),
          content,
          parents.ids().asReadOnlyByteBuffer().slice());
    }
  }

  private final BlockKey key;
  private final long bootId;
  private final long timestampMs;
  private final int encodedBytes;

  /** Exactly one of these two is present. */
  private @Nullable Parts parts;

  private EncodingArena.@Nullable Entry archived;

  private Block(ByteString encoding) throws InvalidMessageException {
    this(Parts.decodeParts(encoding), null);
  }

  private Block(Parts parts, @Nullable BlockKey knownKey) {
    BlockHeader header = parts.message().getSignedHeader().getHeader();
    this.parts = parts;
    this.key = knownKey == null ? BlockKey.fromHeader(header) : knownKey;
    this.bootId = header.getBootId();
    this.timestampMs = parts.content().getTimestampMs();
    this.encodedBytes = parts.encoding().size();
  }

  public static Block decodeBlock(ByteString encoding) throws InvalidMessageException {
    if (encoding.size() > MAX_ENCODED_BYTES) {
      throw new InvalidMessageException(
          "block has %d bytes, limit is %d", encoding.size(), MAX_ENCODED_BYTES);
    }
    Block block = new Block(encoding);
    // The id does not cover the envelope, which a relay could pad and every holder would store.
    if (block.getParts().message().getSerializedSize() != encoding.size()) {
      throw new InvalidMessageException(
          "block has %d bytes, its canonical encoding has %d",
          encoding.size(), block.getParts().message().getSerializedSize());
    }
    if (block.getPayload().size() > LogApplication.MAX_PAYLOAD_BYTES
        || block.getAttestations().size() > MAX_ATTESTATIONS) {
      throw new InvalidMessageException(
          "block has %d payload bytes and %d attestations, limits are %d and %d",
          block.getPayload().size(),
          block.getAttestations().size(),
          LogApplication.MAX_PAYLOAD_BYTES,
          MAX_ATTESTATIONS);
    }
    return block;
  }

  /** Decodes a block that this domain created. */
  public static Block decodeTrusted(ByteString encoding) {
    try {
      return new Block(encoding);
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("trusted bytes are not a valid block", e);
    }
  }

  /** Creates a block without a signature, and sets the digests in the two builders. */
  public static Block createUnsigned(
      BlockHeader.Builder header, BlockContent.Builder content, ByteString parentIds) {
    ByteString contentBytes =
        content.setParentsDigest(hashParentIds(parentIds)).build().toByteString();
    header.setContentDigest(Digests.computeDigest(Purpose.BLOCK_CONTENT, contentBytes));
    return decodeTrusted(
        EncodedBlock.newBuilder()
            .setSignedHeader(SignedBlockHeader.newBuilder().setHeader(header))
            .setContent(contentBytes)
            .setParentIds(parentIds)
            .build()
            .toByteString());
  }

  /** Returns the encoding of this block with the signature of {@code host}. The id is the same. */
  public ByteString encodeSigned(int host, Signer signer) {
    return getParts().message().toBuilder()
        .setSignedHeader(
            SignedBlockHeader.newBuilder()
                .setHeader(getSignedHeader().getHeader())
                .setHost(host)
                .setSignature(signer.signDigest(Purpose.BLOCK, key.id())))
        .build()
        .toByteString();
  }

  /** Returns this block's encoding without the parent ids. */
  public ByteString encodeCompact() {
    return getParts().message().toBuilder().clearParentIds().build().toByteString();
  }

  /** Completes a compact block with the ids that have its {@link #getParentsDigest}. */
  public Block addParentIds(ParentIds parents) {
    return new Block(getParts().addParentIds(parents), key);
  }

  public boolean isCompact() {
    return getParts().message().getParentIds().isEmpty() && countParents() > 0;
  }

  public int countParents() {
    int parentCount = 0;
    for (int domain = 0; domain < getParts().content().getParentAgesCount(); domain++) {
      parentCount += getParts().content().getParentAges(domain) == 0 ? 0 : 1;
    }
    return parentCount;
  }

  /** Checks the rules that need neither cryptography nor other blocks. */
  public void validateStructure(Roster roster) throws InvalidMessageException {
    // A block that was compact has passed these checks.
    if (!isRestored()) {
      validateCompactStructure(roster);
    }
    if (getParts().message().getParentIds().size() != countParents() * Digests.DIGEST_BYTES) {
      throw new InvalidMessageException(
          "block has %d bytes of ids for %d parents",
          getParts().message().getParentIds().size(), countParents());
    }
  }

  /** Checks those rules of {@link #validateStructure} that do not concern the parent ids. */
  public void validateCompactStructure(Roster roster) throws InvalidMessageException {
    if (!roster.isActiveDomain(getDomain()) || getRound() < 1 || getRound() > MAX_ROUND) {
      throw new InvalidMessageException(
          "block has invalid domain %d or round %d", getDomain(), getRound());
    }
    validateParents(roster);
    for (StatementAttestation entry : getAttestations()) {
      validateAttestation(roster, getDomain(), entry);
    }
  }

  /** Checks that {@code entry} has the right sizes and names a standby of {@code domain}. */
  public static void validateAttestation(Roster roster, int domain, StatementAttestation entry)
      throws InvalidMessageException {
    int host = entry.getAttestation().getHost();
    if (!isStandbyOf(roster, host, domain)
        || entry.getStatementDigest().size() != Digests.DIGEST_BYTES
        || entry.getAttestation().getSignature().size() != SignatureScheme.SIGNATURE_BYTES) {
      throw new InvalidMessageException(
          "domain %d sent a malformed attestation of host %d", domain, host);
    }
  }

  private void validateParents(Roster roster) throws InvalidMessageException {
    if (getParts().content().getParentAgesCount() != roster.getDomainCount()) {
      throw new InvalidMessageException(
          "block has %d parent ages, expected %d",
          getParts().content().getParentAgesCount(), roster.getDomainCount());
    }
    int previousRoundCount = 0;
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      int age = getParts().content().getParentAges(domain);
      if (age != 0 && (age < 0 || age >= getRound() || !roster.isActiveDomain(domain))) {
        throw new InvalidMessageException("parent of domain %d has invalid age %d", domain, age);
      }
      previousRoundCount += age == 1 ? 1 : 0;
    }

    if (getRound() > 1 && previousRoundCount < roster.getQuorum()) {
      throw new InvalidMessageException(
          "block has %d parents in the previous round, expected %d",
          previousRoundCount, roster.getQuorum());
    }
  }

  /** Checks that a standby of the block's domain signed this content. */
  public void verifyAuthenticity(ClusterIdentity cluster, Roster roster)
      throws InvalidMessageException {
    if (!Digests.computeDigest(Purpose.BLOCK_CONTENT, getParts().message().getContent())
        .equals(getSignedHeader().getHeader().getContentDigest())) {
      throw new InvalidMessageException("block content does not match its header");
    }
    if (!isRestored()
        && !hashParentIds(getParts().message().getParentIds()).equals(getParentsDigest())) {
      throw new InvalidMessageException("block's parent ids do not match their digest");
    }
    SignedBlockHeader signed = getSignedHeader();
    if (!isStandbyOf(roster, signed.getHost(), getDomain())) {
      throw new InvalidMessageException(
          "block signer %d is not a standby of domain %d", signed.getHost(), getDomain());
    }
    cluster.verifyHostSignature(
        roster, signed.getHost(), Purpose.BLOCK, key.id(), signed.getSignature());
  }

  public ByteString getEncoding() {
    return archived == null ? getParts().encoding() : archived.copyEncoding();
  }

  public int getEncodedBytes() {
    return encodedBytes;
  }

  /** Moves the encoding to {@code arena}. Most accessors must then decode it at each call. */
  void archiveEncoding(EncodingArena arena) {
    archived = arena.addEncoding(getEncoding());
    parts = null;
  }

  /** Frees an archived encoding, after which only the key, the boot id and the time are valid. */
  void releaseEncoding(EncodingArena arena) {
    if (archived != null) {
      arena.releaseEntry(archived);
    }
  }

  /** Returns the compact encoding if the block arrived in it, and otherwise the whole one. */
  public ByteString getReceivedEncoding() {
    return getParts().receivedEncoding();
  }

  public ByteString getParentsDigest() {
    return getParts().content().getParentsDigest();
  }

  public SignedBlockHeader getSignedHeader() {
    return getParts().message().getSignedHeader();
  }

  public BlockKey getKey() {
    return key;
  }

  public long getEpoch() {
    return getSignedHeader().getHeader().getEpoch();
  }

  public long getRound() {
    return key.round();
  }

  public int getDomain() {
    return key.domain();
  }

  public long getBootId() {
    return bootId;
  }

  public long getTimestampMs() {
    return timestampMs;
  }

  public ByteString getContent() {
    return getParts().message().getContent();
  }

  public ByteString getPayload() {
    return getParts().content().getPayload();
  }

  public List<StatementAttestation> getAttestations() {
    return getParts().content().getAttestationsList();
  }

  /** Returns the round of the parent in {@code domain}, or 0 if there is none. */
  public long getParentRound(int domain) {
    int age = getParts().content().getParentAges(domain);
    return age == 0 ? 0 : getRound() - age;
  }

  /**
   * Returns the key of the parent in {@code domain}, which is parent number {@code parentIndex}.
   */
  BlockKey getParentKey(int domain, int parentIndex) {
    byte[] id = new byte[Digests.DIGEST_BYTES];
    getParts().parentIdBytes().get(parentIndex * Digests.DIGEST_BYTES, id);
    return new BlockKey(getParentRound(domain), domain, UnsafeByteOperations.unsafeWrap(id));
  }

  /**
   * Returns whether the id of parent number {@code parentIndex} is at {@code offset} of {@code
   * ids}.
   */
  boolean hasParentId(int parentIndex, ByteBuffer ids, int offset) {
    int start = parentIndex * Digests.DIGEST_BYTES;
    for (int i = 0; i < Digests.DIGEST_BYTES; i += Long.BYTES) {
      if (getParts().parentIdBytes().getLong(start + i) != ids.getLong(offset + i)) {
        return false;
      }
    }
    return true;
  }

  private Parts getParts() {
    return parts != null ? parts : decodeTrusted(getEncoding()).getParts();
  }

  private boolean isRestored() {
    return getReceivedEncoding().size() < encodedBytes;
  }

  private static ByteString hashParentIds(ByteString ids) {
    return Digests.computeDigest(Purpose.BLOCK_PARENTS, ids);
  }

  private static boolean isStandbyOf(Roster roster, int host, int domain) {
    return roster.isStandby(host) && roster.getDomainOf(host) == domain;
  }
}
