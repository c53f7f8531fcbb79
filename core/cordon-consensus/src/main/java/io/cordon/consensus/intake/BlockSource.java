package io.cordon.consensus.intake;

/**
 * Where a block came from.
 *
 * @param host the host that claims to hold the block's ancestors, or -1 for the local disk
 * @param domain the domain whose quotas the block is charged to
 */
public record BlockSource(Kind kind, int host, int domain) {
  public static final BlockSource DISK = new BlockSource(Kind.DISK, -1, -1);

  public enum Kind {
    /** This host accepted the block before. */
    DISK,
    /** A host of this domain verified or created the block. */
    OWN_DOMAIN,
    /** The block is part of a range that this host requested from another domain. */
    REQUESTED,
    /** Another domain sent the block, possibly in reply to a fetch. */
    PUSHED
  }

  boolean isTrusted() {
    return kind == Kind.DISK || kind == Kind.OWN_DOMAIN;
  }
}
