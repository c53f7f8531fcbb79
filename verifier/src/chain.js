import { getEncoding, isPresent } from "./codec.js";
import { computeRoot, encodeUint64, hashMessage, hashParts, isValidSignature } from "./digests.js";
import { checkRule } from "./rules.js";

/** @import { CommitCertificate, EpochChange, Genesis, Membership, SignedHeader } from "./messages.js" */

/**
 * @param {Membership} membership
 * @param {number} index
 */
export function isActiveDomain(membership, index) {
  const domain = membership.domains[index];
  return domain !== undefined && !domain.removed && !isPresent(domain.exclusion);
}

/**
 * @param {Membership} membership
 * @param {number} index
 * @param {number} domain
 */
export function isActiveHostOf(membership, index, domain) {
  const host = membership.hosts[index];
  return host?.domain === domain && !host.removed && isActiveDomain(membership, domain);
}

/**
 * Returns f + 1.
 *
 * @param {Membership} membership
 */
export function getWitnessCount(membership) {
  return Math.trunc((countActiveDomains(membership) - 1) / 3) + 1;
}

/**
 * Returns the number of attestations that end the epoch of `membership`.
 *
 * @param {Genesis} genesis
 * @param {Membership} membership
 */
function getEpochEndCount(genesis, membership) {
  const witnessCount = getWitnessCount(membership);
  const quorum = countActiveDomains(membership) - (witnessCount - 1);
  const requiresQuorum = genesis.format_version >= 5 || membership.quorum_ends_epoch;
  return requiresQuorum ? Math.max(witnessCount, quorum - 1) : witnessCount;
}

/** @param {Membership} membership */
export function countActiveDomains(membership) {
  return membership.domains.filter((_, index) => isActiveDomain(membership, index)).length;
}

/** The verified memberships of a record, and the checks that need their keys. */
export class EpochChain {
  /**
   * @param {Genesis} genesis
   * @param {EpochChange[]} changes
   */
  constructor(genesis, changes) {
    this.genesis = genesis;
    this.changes = changes;
    this.clusterId = hashMessage("genesis", genesis);
    this.last = genesis.membership;
    this.memberships = [this.last];
    for (const { certificate, membership } of changes) {
      this.verifyMinimalCertificate(certificate, this.last, getEpochEndCount(genesis, this.last));
      checkRule(
        "E1",
        membership.epoch === this.last.epoch + 1n,
        `epoch ${membership.epoch} follows ${this.last.epoch}`,
      );
      checkRule(
        "E2",
        hashMessage("membership", membership).equals(
          certificate.statement.summary.membership_digest,
        ),
        `the membership of epoch ${membership.epoch} is not certified`,
      );
      this.last = membership;
      this.memberships.push(membership);
    }
  }

  /**
   * Returns the largest f of `epoch` and all later epochs, or 0 if the chain ends before it.
   *
   * @param {number} epoch
   */
  getMaxFaultySince(epoch) {
    return this.memberships
      .slice(epoch)
      .reduce((maximum, membership) => Math.max(maximum, getWitnessCount(membership) - 1), 0);
  }

  /**
   * Returns whether a later epoch tolerates as many hostile domains as a certificate of `statement`
   * needs. The statement that ends an epoch of this chain is authentic regardless.
   *
   * @param {CommitCertificate["statement"]} statement
   */
  isForgeable(statement) {
    const epoch = Number(statement.epoch);
    return (
      epoch < this.changes.length &&
      this.getMaxFaultySince(epoch) >= getWitnessCount(this.memberships[epoch]) &&
      !getEncoding(this.changes[epoch].certificate.statement).equals(getEncoding(statement))
    );
  }

  /**
   * Returns the last epoch that both chains have.
   *
   * @param {EpochChain} other
   */
  verifyCommonPrefix(other) {
    const maxEpoch = Math.min(this.changes.length, other.changes.length);
    for (let epoch = 0; epoch < maxEpoch; epoch++) {
      const [first, second] = [this, other].map(({ changes }) =>
        getEncoding(changes[epoch].certificate.statement),
      );
      checkRule(
        "E3",
        first.equals(second),
        `the record and the epoch file end epoch ${epoch} differently`,
      );
    }
    return maxEpoch;
  }

  /** @param {bigint} epoch */
  getMembership(epoch) {
    checkRule("C2", epoch < this.memberships.length, `the chain has no epoch ${epoch}`);
    return this.memberships[Number(epoch)];
  }

  /**
   * @param {Membership} membership
   * @param {{host: number, signature: Buffer}} signed
   * @param {string} purpose
   * @param {Buffer} digest
   */
  isSignedByHost(membership, { host, signature }, purpose, digest) {
    const publicKey = membership.hosts[host]?.public_key;
    return (
      publicKey !== undefined &&
      isValidSignature(this.clusterId, publicKey, purpose, digest, signature)
    );
  }

  /**
   * @param {CommitCertificate} certificate
   * @param {Membership} membership
   */
  verifyCertificate(
    { statement, attestations },
    membership,
    expectedCount = getWitnessCount(membership),
  ) {
    checkRule(
      "C1",
      statement.epoch === membership.epoch,
      `certificate is of epoch ${statement.epoch}, expected ${membership.epoch}`,
    );
    const digest = hashMessage("commit_statement", statement);
    /** @type {Map<number, boolean>} */
    const validityByDomain = new Map();
    for (const attestation of attestations) {
      const domain = membership.hosts[attestation.host]?.domain ?? -1;
      if (
        isActiveHostOf(membership, attestation.host, domain) &&
        membership.domains[domain].standbys.includes(attestation.host) &&
        !validityByDomain.has(domain)
      ) {
        validityByDomain.set(
          domain,
          this.isSignedByHost(membership, attestation, "commit_statement", digest),
        );
      }
    }
    const validCount = [...validityByDomain.values()].filter(Boolean).length;
    checkRule(
      "C3",
      validCount >= expectedCount,
      `certificate has ${validCount} valid attestations, expected ${expectedCount}`,
    );
  }

  /**
   * @param {CommitCertificate} certificate
   * @param {Membership} membership
   */
  verifyMinimalCertificate(certificate, membership, expectedCount = getWitnessCount(membership)) {
    this.verifyCertificate(certificate, membership, expectedCount);
    checkRule(
      "C4",
      certificate.attestations.length === expectedCount,
      "certificate has surplus attestations",
    );
  }

  /**
   * @param {SignedHeader} signedHeader
   * @param {string} leafPurpose
   */
  verifyHeader({ header, signature }, leafPurpose = "result_header") {
    const maxHeaderCount = this.genesis.format_version === 1 ? 256 : 32;
    checkRule(
      "H1",
      signature.path.leaf_count <= maxHeaderCount,
      `signature covers ${signature.path.leaf_count} headers, limit ${maxHeaderCount}`,
    );
    const leaf = hashParts(leafPurpose, encodeUint64(signature.replica_id), getEncoding(header));
    checkRule(
      "H2",
      this.isSignedByHost(this.last, signature, "result_header", computeRoot(leaf, signature.path)),
      `the header signature of host ${signature.host} is invalid`,
    );
  }
}
