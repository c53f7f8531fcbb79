import { verifyBlockRecord, verifyBlockSignature } from "./block.js";
import { getWitnessCount, isActiveDomain, isActiveHostOf } from "./chain.js";
import { getEncoding, isPresent } from "./codec.js";
import { computeRoot, hashMessage } from "./digests.js";
import { checkRule } from "./rules.js";

/** @import { EpochChain } from "./chain.js" */
/** @import { Evidence, OrderEntry, OrderHead, SignedHeader, VerifiableRecord } from "./messages.js" */

const MAX_EVIDENCE_BYTES = 16 * 2 ** 20 - 4096;

/** Each returns the accused host. */
const EVIDENCE_VERIFIERS = {
  twin_blocks: verifyConflictingBlocks,
  conflicting_headers: verifyConflict,
  order_contradiction: verifyContradiction,
  wrong_execution: verifyWrongExecution,
};

/**
 * @param {EpochChain} chain
 * @param {VerifiableRecord["exclusion"]} record
 */
export function verifyExclusion(chain, { domain, evidence }) {
  const before = chain.memberships.at(-2);
  const exclusion = chain.last.domains[domain]?.exclusion;
  checkRule(
    "X1",
    before && isActiveDomain(before, domain) && exclusion && isPresent(exclusion),
    `epoch ${chain.last.epoch} does not newly exclude domain ${domain}`,
  );
  const digest = hashMessage("evidence", evidence);
  checkRule(
    "X2",
    exclusion.corroborators.some(({ evidence_digest }) => evidence_digest.equals(digest)),
    "no corroborator names this evidence",
  );
  const corroborators = new Set(
    exclusion.corroborators
      .map((entry) => entry.domain)
      .filter((index) => isActiveDomain(before, index)),
  );
  checkRule(
    "X3",
    corroborators.size >= getWitnessCount(before),
    `${corroborators.size} domains corroborate, expected ${getWitnessCount(before)}`,
  );

  const kind = /** @type {(keyof Evidence)[]} */ (Object.keys(EVIDENCE_VERIFIERS)).find((name) =>
    isPresent(evidence[name]),
  );
  checkRule(
    "X4",
    kind && getEncoding(evidence).length <= MAX_EVIDENCE_BYTES,
    "the evidence has no kind or is too large",
  );
  const host = EVIDENCE_VERIFIERS[kind](chain, evidence);
  checkRule(
    "X5",
    isActiveHostOf(before, host, domain),
    `host ${host} is not an active host of domain ${domain}`,
  );
  return {
    kind: "exclusion",
    domain: before.domains[domain].name,
    accused_host: before.hosts[host].name,
    evidence: kind,
    ...(kind === "wrong_execution" && { execution_replayed: false }),
    epoch: String(chain.last.epoch),
    log_time_ms: String(exclusion.log_time_ms),
    corroborator_count: corroborators.size,
  };
}

/**
 * @param {EpochChain} chain
 * @param {Evidence} evidence
 */
function verifyConflictingBlocks(chain, { twin_blocks: { first, second } }) {
  const slotFields = /** @type {const} */ (["epoch", "round", "domain", "boot_id"]);
  checkRule(
    "T1",
    slotFields.every((name) => first.header[name] === second.header[name]) &&
      !first.header.content_digest.equals(second.header.content_digest),
    "the blocks do not conflict",
  );
  verifyBlockSignature(chain, first);
  verifyBlockSignature(chain, second);
  return selectAccusedHost(chain, first.host, second.host);
}

/**
 * @param {EpochChain} chain
 * @param {number} firstHost
 * @param {number} secondHost
 */
function selectAccusedHost(chain, firstHost, secondHost) {
  return chain.memberships.at(-2)?.hosts[secondHost]?.removed ? secondHost : firstHost;
}

/**
 * @param {EpochChain} chain
 * @param {Evidence} evidence
 */
function verifyConflict(chain, { conflicting_headers: { first, second } }) {
  checkSameReplica(first, second);
  checkDisputable(first);
  checkDisputable(second);
  checkRule(
    "K2",
    first.header.height === second.header.height &&
      !getEncoding(first.header).equals(getEncoding(second.header)),
    "the headers do not conflict",
  );
  chain.verifyHeader(first);
  chain.verifyHeader(second);
  return first.signature.host;
}

/**
 * @param {EpochChain} chain
 * @param {Evidence} evidence
 */
function verifyContradiction(
  chain,
  { order_contradiction: { header: signed, certificate, head, head_path, entries } },
) {
  checkDisputable(signed);
  chain.verifyHeader(signed);
  chain.verifyCertificate(certificate, chain.getMembership(certificate.statement.epoch));
  checkRule(
    "O1",
    computeRoot(hashMessage("order_head", head), head_path).equals(
      certificate.statement.summary.heads_root,
    ),
    "the head is not certified",
  );
  checkEntries(entries, head);
  const [entry] = entries;
  const { shard, height, view, order_hash } = signed.header;
  const isMarked =
    entry.height < height &&
    height < 2n ** 63n &&
    entry.marked_header_digest.equals(hashMessage("unsigned_header", signed.header));
  checkRule(
    "O2",
    entry.shard === shard && (entry.height === height || isMarked),
    `the first entry is not height ${height} of shard ${shard}`,
  );
  checkRule(
    "O3",
    entry.view !== view || !hashMessage("order_entry", entry).equals(order_hash),
    "the header agrees with the order",
  );
  return signed.signature.host;
}

/**
 * Checks every rule of a wrong execution but W4, which needs the service's code.
 *
 * @param {EpochChain} chain
 * @param {Evidence} evidence
 */
function verifyWrongExecution(chain, { wrong_execution: execution }) {
  const { start, start_record, disputed, disputed_report } = execution;
  const startCount = [start, start_record, disputed_report].filter(isPresent).length;
  checkRule(
    "W6",
    startCount <= 1 &&
      (!isPresent(disputed_report) || (isPresent(disputed_report.report) && !isPresent(disputed))),
    "the evidence must have one report, or one header with at most one start",
  );
  if (isPresent(disputed_report)) {
    const { report } = disputed_report;
    verifyBlockRecord(chain, disputed_report);
    checkInputs(execution, { ...report, shard: execution.entries[0]?.shard }, report.start_height);
    return disputed_report.block.host;
  }
  const { header, signature } = disputed;
  checkDisputable(disputed);
  chain.verifyHeader(disputed);
  if (isPresent(start_record)) {
    const stated = verifyBlockRecord(chain, start_record);
    checkRule(
      "K4",
      stated.replica_id === signature.replica_id &&
        start_record.block.header.domain === chain.last.hosts[signature.host].domain,
      "the start record and the header are not of one domain and replica id",
    );
    checkInputs(execution, header, stated.height, stated.order_hash);
    return selectAccusedHost(chain, signature.host, start_record.block.host);
  }
  if (isPresent(start)) {
    checkSameReplica(start, disputed);
    chain.verifyHeader(start);
    checkInputs(execution, header, start.header.height, start.header.order_hash);
  } else {
    checkInputs(execution, header, header.height - 1n);
  }
  return signature.host;
}

/**
 * @param {Evidence["wrong_execution"]} execution
 * @param {OrderHead} end
 * @param {bigint} startHeight
 * @param {Buffer} [startOrderHash] Present if the start is a statement of its own.
 */
function checkInputs({ entries, batches, configs }, end, startHeight, startOrderHash) {
  const heightCount = Number(end.height - startHeight);
  const requestCount = batches.reduce((sum, batch) => sum + batch.requests.length, 0);
  checkRule(
    "W1",
    entries.length === heightCount &&
      batches.length === heightCount &&
      configs.length <= heightCount &&
      requestCount <= 16384,
    `the inputs do not fit ${heightCount} heights`,
  );
  checkEntries(entries, end);
  checkRule(
    "W2",
    !startOrderHash ||
      (startOrderHash.length > 0 && startOrderHash.equals(entries[0].previous_order_hash)),
    "the start is of another order",
  );
  checkRule(
    "W5",
    entries.every((entry) => entry.abandoned_height === 0n),
    "the entries include an abandonment",
  );
  const configDigests = configs.map((config) => hashMessage("execution_config", config));
  for (const [index, entry] of entries.entries()) {
    checkRule(
      "W3",
      entry.batch_digest.equals(hashMessage("batch", batches[index])) &&
        configDigests.some((digest) => digest.equals(entry.config_digest)),
      `the batch or configuration of height ${entry.height} is missing`,
    );
  }
}

/** @param {SignedHeader} signed */
function checkDisputable({ header }) {
  checkRule("K3", header.results_root.length > 0, "a start header cannot be disputed");
}

/**
 * @param {SignedHeader} first
 * @param {SignedHeader} second
 */
function checkSameReplica(first, second) {
  checkRule(
    "K1",
    first.signature.host === second.signature.host &&
      first.signature.replica_id === second.signature.replica_id &&
      first.header.shard === second.header.shard,
    "the headers are not of one replica",
  );
}

/**
 * @param {OrderEntry[]} entries
 * @param {OrderHead} head
 */
function checkEntries(entries, head) {
  checkRule(
    "L1",
    entries.length >= 1 &&
      entries.length <= 4096 &&
      head.height >= entries.length &&
      head.height < 2n ** 63n,
    `${entries.length} entries cannot end at height ${head.height}`,
  );
  for (const [index, entry] of entries.entries()) {
    const expectedHeight = head.height - BigInt(entries.length - 1 - index);
    const expectedDigest = entries[index + 1]?.previous_order_hash ?? head.order_hash;
    checkRule(
      "L1",
      entry.shard === head.shard &&
        entry.height === expectedHeight &&
        hashMessage("order_entry", entry).equals(expectedDigest),
      `the entry of height ${expectedHeight} is not in the order`,
    );
  }
}
