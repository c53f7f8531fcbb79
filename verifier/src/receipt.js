import { countActiveDomains, getWitnessCount, isActiveHostOf } from "./chain.js";
import { getEncoding, isPresent } from "./codec.js";
import { computeRoot, hashMessage } from "./digests.js";
import { checkRule } from "./rules.js";

/** @import { EpochChain } from "./chain.js" */
/** @import { CommitCertificate, Receipt, ReceiptRecord, View } from "./messages.js" */

const RESULT_STATUS_EXECUTED = 1;
const MAX_OBJECT_COUNT = 4096;
const FORGEABLE_WARNING =
  "The signers are at most f domains, under protocol version 2 or before an increase of f. The record proves that they signed the result, not that it is correct.";

/**
 * @param {EpochChain} chain
 * @param {ReceiptRecord} record
 * @param {EpochChain} knownChain The chain of the epoch file.
 * @param {number} commonEpoch The last epoch of both chains.
 * @param {number} formatVersion
 */
export function verifyReceipt(
  chain,
  { request: { request, signature }, receipt, certificate, views, views_path },
  knownChain,
  commonEpoch,
  formatVersion,
) {
  const { header, result } = receipt;
  const { statement } = certificate;
  checkRule("R1", signature.length === 0, "the record has a client signature");
  checkRule(
    "R14",
    [
      request.deadline_ms,
      result.log_time_ms,
      statement.log_time_ms,
      ...views.views.map((view) => view.end_time_ms),
    ].every((timeMs) => timeMs >= 0n),
    "a deadline_ms, log_time_ms or end_time_ms is negative",
  );
  verifyLatestCertificate(chain, certificate);
  checkRule(
    "R3",
    computeRoot(hashMessage("object_views", views), views_path).equals(
      statement.summary.views_root,
    ),
    "the views are not certified",
  );
  checkRule(
    "R4",
    result.request_digest.equals(hashMessage("request", request)),
    "the receipt is for another request",
  );
  checkRule(
    "R5",
    computeRoot(hashMessage("result", result), receipt.path).equals(header.results_root),
    "the result is not under the header's results_root",
  );

  const view = views.views.find(
    ({ shard, number }) => shard === header.shard && number === header.view,
  );
  checkRule("R6", view, `view ${header.view} of shard ${header.shard} is not certified`);
  checkRule(
    "R4",
    hasObject(view, request.object),
    `view ${view.number} of shard ${view.shard} does not have object ${request.object}`,
  );
  const { max_request_lifetime_ms, view_window_ms } = chain.genesis.parameters;
  const ageMs =
    request.deadline_ms -
    BigInt(max_request_lifetime_ms) -
    (view.end_time_ms || statement.log_time_ms);
  checkRule(
    "R6",
    ageMs <= view_window_ms,
    `the view is ${ageMs} ms older than the request, limit ${view_window_ms} ms`,
  );
  verifySigners(chain, view, receipt);
  checkRule(
    "R9",
    result.status === RESULT_STATUS_EXECUTED,
    `the result has status ${result.status}`,
  );
  const requiredDomainCount = getRequiredDomainCount(chain.last, formatVersion);
  const needsEndorsements = receipt.signatures.length < requiredDomainCount;
  if (needsEndorsements && receipt.endorsements.length === 0) {
    checkRule(
      "R10",
      !statement.summary.requires_endorsements,
      "the receipt has no endorsements, but its certificate requires them",
    );
  } else if (needsEndorsements) {
    verifyEndorsements(chain, receipt, requiredDomainCount);
  } else {
    checkRule(
      "R10",
      receipt.endorsements.length === 0,
      "the receipt has endorsements, but its signatures suffice",
    );
  }
  const hosts = [...receipt.signatures, ...receipt.endorsements].map(({ host }) => host);
  const domainCount = countDomains(chain.last, hosts);
  const lifetimeMs = BigInt(max_request_lifetime_ms);
  if (domainCount < getWitnessCount(chain.last)) {
    checkResultTime("R12", result.log_time_ms, request.deadline_ms + lifetimeMs);
  }
  const endTimeMs = knownChain.changes[commonEpoch]?.certificate.statement.log_time_ms;
  const currentHosts = hosts.filter((host) => {
    const latest = knownChain.last.hosts[host];
    return (
      latest &&
      isActiveHostOf(knownChain.last, host, latest.domain) &&
      latest.public_key.equals(chain.last.hosts[host].public_key)
    );
  });
  if (
    endTimeMs !== undefined &&
    countDomains(chain.last, currentHosts) <= knownChain.getMaxFaultySince(commonEpoch)
  ) {
    checkResultTime(
      "R13",
      result.log_time_ms,
      endTimeMs + BigInt(view_window_ms) + 2n * lifetimeMs,
    );
  }
  const isForgeable =
    domainCount < getWitnessCount(chain.last) ||
    domainCount <= knownChain.getMaxFaultySince(chain.changes.length + 1);

  return {
    kind: "receipt",
    client: request.client,
    client_name: chain.genesis.clients.find(({ id }) => id === request.client)?.name,
    object: request.object,
    height: String(result.height),
    index: result.index,
    log_time_ms: String(result.log_time_ms),
    request_payload: request.payload.toString("base64"),
    result_payload: result.payload.toString("base64"),
    signers: receipt.signatures.map(({ host }) => chain.last.hosts[host].name),
    forgeable_by_group: isForgeable,
    ...(isForgeable && { warning: FORGEABLE_WARNING }),
  };
}

/**
 * @param {View} view
 * @param {number} object
 */
function hasObject({ shard, object_ranges: bounds }, object) {
  if (bounds.length === 0) return object === shard;
  const isWellFormed =
    bounds.length % 2 === 0 &&
    bounds.every((bound, index) => bound > (bounds[index - 1] ?? -1) && bound <= MAX_OBJECT_COUNT);
  return isWellFormed && bounds.filter((bound) => bound <= object).length % 2 === 1;
}

/**
 * A forged view can list one host many times, so the domains come from the membership.
 *
 * @param {import("./messages.js").Membership} membership
 * @param {number[]} hosts
 */
function countDomains(membership, hosts) {
  return new Set(hosts.map((host) => membership.hosts[host].domain)).size;
}

/**
 * @param {string} rule
 * @param {bigint} logTimeMs
 * @param {bigint} maxLogTimeMs
 */
function checkResultTime(rule, logTimeMs, maxLogTimeMs) {
  checkRule(
    rule,
    logTimeMs <= maxLogTimeMs,
    `the result has log_time_ms ${logTimeMs}, expected at most ${maxLogTimeMs}`,
  );
}

/**
 * @param {EpochChain} chain
 * @param {Receipt} receipt Its signatures are verified.
 * @param {number} expectedCount
 */
function verifyEndorsements(chain, { header, signatures, endorsements }, expectedCount) {
  const domains = new Set();
  for (const { host } of signatures) {
    const { domain } = chain.last.hosts[host];
    if (isActiveHostOf(chain.last, host, domain)) domains.add(domain);
  }
  for (const signature of endorsements) {
    const domain = chain.last.hosts[signature.host]?.domain ?? -1;
    checkRule(
      "R11",
      isActiveHostOf(chain.last, signature.host, domain) && !domains.has(domain),
      `endorser ${signature.host} is not active, or its domain signed twice`,
    );
    domains.add(domain);
    chain.verifyHeader(
      { header, signature },
      signature.replica_id === 0n ? "endorsement" : "result_header",
    );
  }
  checkRule(
    "R11",
    domains.size === expectedCount,
    `${domains.size} domains signed or endorsed the header, expected ${expectedCount}`,
  );
}

/**
 * @param {EpochChain} chain
 * @param {CommitCertificate} certificate
 */
function verifyLatestCertificate(chain, certificate) {
  const { statement } = certificate;
  const startsEpoch = chain.changes
    .slice(-1)
    .some((change) => getEncoding(change.certificate.statement).equals(getEncoding(statement)));
  checkRule(
    "R2",
    (startsEpoch || statement.epoch === chain.last.epoch) &&
      statement.summary.membership_digest.equals(hashMessage("membership", chain.last)),
    `the certificate does not state the membership of epoch ${chain.last.epoch}`,
  );
  chain.verifyMinimalCertificate(certificate, chain.getMembership(statement.epoch));
}

/**
 * @param {EpochChain} chain
 * @param {View} view
 * @param {Receipt} receipt
 */
function verifySigners(chain, view, { header, signatures }) {
  const quorum = Math.floor((2 * view.replica_count) / 3) + 1;
  checkRule(
    "R7",
    signatures.length === quorum,
    `the receipt has ${signatures.length} signatures, expected ${quorum}`,
  );
  const signingDomains = new Set();
  for (const signature of signatures) {
    const member = view.members.find(({ replica_id }) => replica_id === signature.replica_id);
    checkRule(
      "R8",
      member?.host === signature.host &&
        member.join_height < header.height &&
        header.height < 2n ** 63n,
      `replica ${signature.replica_id} is not a member at height ${header.height}`,
    );
    const domain = chain.last.domains[member.domain];
    checkRule(
      "R8",
      domain && !isPresent(domain.exclusion) && !signingDomains.has(domain),
      `domain ${member.domain} is excluded or signed twice`,
    );
    signingDomains.add(domain);
    chain.verifyHeader({ header, signature });
  }
}

/**
 * Returns k of rule R10.
 *
 * @param {EpochChain["last"]} membership
 * @param {number} formatVersion
 */
function getRequiredDomainCount(membership, formatVersion) {
  const witnessCount = getWitnessCount(membership);
  if (formatVersion < 5) return witnessCount + (formatVersion === 4 ? 1 : 0);
  const configuredCount = membership.domains.filter((domain) => !domain.removed).length;
  const domainCount = Math.min(
    Math.trunc((configuredCount - 1) / 3) + 1,
    countActiveDomains(membership) - witnessCount + 1,
  );
  checkRule(
    "R10",
    domainCount > witnessCount + 1,
    "format_version is 5, but the epoch requires at most f + 2 domains",
  );
  return domainCount;
}
