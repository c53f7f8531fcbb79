package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Parameters;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** One cluster's genesis, id and signature scheme. It is thread-safe. */
public final class ClusterIdentity {
  private final Genesis genesis;
  private final SignatureScheme scheme;
  private final ByteString clusterId;
  private final Roster genesisRoster;
  private final List<InitialShard> initialShards;
  private final PayloadLimits payloadLimits;
  private final EpochChain knownChain;
  private final LongAdder verificationCount;
  private final LongAdder sanctionVerificationCount;
  private final boolean countsAsSanction;

  public ClusterIdentity(Genesis genesis, SignatureScheme scheme) {
    this(genesis, scheme, Digests.computeDigest(Purpose.GENESIS, genesis));
  }

  /** {@code clusterId} is that of an earlier identity with the same {@code genesis}. */
  public ClusterIdentity(Genesis genesis, SignatureScheme scheme, ByteString clusterId) {
    this.genesis = genesis;
    this.scheme = scheme;
    this.clusterId = clusterId;
    this.genesisRoster = new Roster(genesis.getMembership());
    this.initialShards = InitialShard.listShards(genesis);
    this.payloadLimits = new PayloadLimits(genesis, Limits.MAX_PROTOCOL_VERSION);
    this.verificationCount = new LongAdder();
    this.sanctionVerificationCount = new LongAdder();
    this.countsAsSanction = false;
    this.knownChain = new EpochChain(this);
  }

  private ClusterIdentity(ClusterIdentity other, EpochChain knownChain, boolean countsAsSanction) {
    this.genesis = other.genesis;
    this.scheme = other.scheme;
    this.clusterId = other.clusterId;
    this.genesisRoster = other.genesisRoster;
    this.initialShards = other.initialShards;
    this.payloadLimits = other.payloadLimits;
    this.knownChain = knownChain;
    this.verificationCount = other.verificationCount;
    this.sanctionVerificationCount = other.sanctionVerificationCount;
    this.countsAsSanction = countsAsSanction;
  }

  /** Returns an identity whose verifications also add to {@link #getSanctionVerificationCount}. */
  public ClusterIdentity createSanctionIdentity() {
    return new ClusterIdentity(this, knownChain, /* countsAsSanction= */ true);
  }

  /** Verifies {@code changes}, and returns an identity that starts from their last membership. */
  public ClusterIdentity withKnownEpochs(List<EpochChange> changes) throws InvalidMessageException {
    return new ClusterIdentity(this, knownChain.extendChain(changes), countsAsSanction);
  }

  /** Verifies {@code names} against the known epochs, and returns an identity that has them. */
  public ClusterIdentity withClientNames(CertifiedNames names) throws InvalidMessageException {
    return new ClusterIdentity(this, knownChain.withClientNames(names), countsAsSanction);
  }

  /** Returns the epochs that are known before any host is contacted. */
  public EpochChain getKnownChain() {
    return knownChain;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Parameters getParameters() {
    return genesis.getParameters();
  }

  public ByteString getClusterId() {
    return clusterId;
  }

  public Roster getGenesisRoster() {
    return genesisRoster;
  }

  public PayloadLimits getPayloadLimits() {
    return payloadLimits;
  }

  public int getObjectCount() {
    return genesis.getObjectsCount();
  }

  public boolean isKnownObject(int object) {
    return object >= 0 && object < getObjectCount();
  }

  /** Returns the shards at commit 0. Splits add further ones, and none is ever removed. */
  public List<InitialShard> getInitialShards() {
    return initialShards;
  }

  public ShardMap createInitialShardMap() {
    return new ShardMap(initialShards.stream().map(InitialShard::getObjects).toList());
  }

  /**
   * Returns whether the genesis file lists shards. Each shard's state is then a directory of its
   * objects' states. Otherwise it is the state of its only object, and no shard can split.
   */
  public boolean hasObjectDirectories() {
    return genesis.getShardsCount() > 0;
  }

  /** Returns whether splits can ever create a shard with this index. */
  public boolean isPossibleShard(int shard) {
    return isKnownObject(shard);
  }

  /** Returns the protocol version at commit 0. The genesis file's format_version determines it. */
  public int getInitialProtocolVersion() {
    return Math.max(genesis.getFormatVersion(), Limits.MIN_PROTOCOL_VERSION);
  }

  /** Returns the configuration that is in force until an operator changes it. */
  public ExecutionConfig getInitialConfig() {
    return ExecutionConfig.newBuilder().setService(genesis.getService()).build();
  }

  /** Returns the order hash at height 0. */
  public ByteString computeInitialOrderHash(int shard) {
    return Digests.computeDigest(Purpose.ORDER_ENTRY, clusterId, Digests.encodeLong(shard));
  }

  public Signer createSigner(ByteString privateKey) {
    return new Signer(scheme, clusterId, privateKey);
  }

  public boolean isValidSignature(
      ByteString publicKey, Purpose purpose, ByteString digest, ByteString signature) {
    verificationCount.increment();
    if (countsAsSanction) {
      sanctionVerificationCount.increment();
    }
    return scheme.verifySignature(
        publicKey, Signer.encodeSignedBytes(purpose, clusterId, digest), signature);
  }

  /** Checks a signature of {@code host}, which may be any host that {@code roster} has ever had. */
  public void verifyHostSignature(
      Roster roster, int host, Purpose purpose, ByteString digest, ByteString signature)
      throws InvalidMessageException {
    if (!roster.isKnownHost(host)) {
      throw new InvalidMessageException("%s signer %d is not a known host", purpose, host);
    }
    if (!isValidSignature(roster.getHost(host).getPublicKey(), purpose, digest, signature)) {
      throw new InvalidMessageException(
          "%s signature of host %s is invalid", purpose, roster.getHost(host).getName());
    }
  }

  /** Returns the number of signatures verified through this instance and those derived from it. */
  public long getVerificationCount() {
    return verificationCount.sum();
  }

  /** Returns how many of them were for disputes, evidence and the end of an epoch. */
  public long getSanctionVerificationCount() {
    return sanctionVerificationCount.sum();
  }
}
