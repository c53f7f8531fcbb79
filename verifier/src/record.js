import { EpochChain } from "./chain.js";
import { decodeRecord, isPresent } from "./codec.js";
import { hashMessage } from "./digests.js";
import { findEnrolledName } from "./epochs.js";
import { verifyExclusion } from "./exclusion.js";
import { verifyReceipt } from "./receipt.js";
import { checkRule, RuleViolation } from "./rules.js";

/**
 * Returns what a valid record states, with 64-bit numbers as strings.
 *
 * @param {import("./messages.js").Genesis} genesis
 * @param {Buffer} file
 * @param {() => import("./messages.js").EpochFile} readEpochs Reads the epoch file.
 * @param {{allowsUnendorsed?: boolean}} options `allowsUnendorsed` waives rule R15.
 * @throws {import("./rules.js").RuleViolation}
 */
export function verifyRecord(
  genesis,
  file,
  readEpochs = () => ({ epochs: [] }),
  { allowsUnendorsed = false } = {},
) {
  const { format_version, epochs, receipt, exclusion } = decodeRecord(file);
  const hasEndorsements = receipt.receipt.endorsements.length > 0;
  const minVersion = hasEndorsements ? 3 : getMinFormatVersion(exclusion.evidence);
  const latestVersion = hasEndorsements ? 5 : 2;
  const maxVersion = isPresent(receipt) && epochs.length > 0 ? 1 : latestVersion;
  checkRule(
    "F3",
    format_version >= minVersion && format_version <= maxVersion,
    `format_version is ${format_version}, expected at least ${minVersion} and at most ${maxVersion}`,
  );
  checkRule("F4", isPresent(receipt) || isPresent(exclusion), "the record has no kind");
  const usesEpochFile = isPresent(receipt) && format_version >= 2;
  const { epochFile, knownChain } = loadEpochs(genesis, readEpochs);
  const chain = new EpochChain(
    genesis,
    usesEpochFile ? selectEpochs(genesis, epochFile.epochs, receipt.certificate) : epochs,
  );
  const commonEpoch = knownChain.verifyCommonPrefix(chain);
  const known_epoch = String(knownChain.last.epoch);
  if (!isPresent(receipt)) return { ...verifyExclusion(chain, exclusion), known_epoch };
  const report = verifyReceipt(chain, receipt, knownChain, commonEpoch, format_version);
  checkRule(
    "R15",
    allowsUnendorsed || !report.forgeable_by_group,
    "at most f domains signed or endorsed the receipt, so they can have forged it. If it has been in trusted storage, --allow-unendorsed accepts it",
  );
  report.client_name ??= findEnrolledName(knownChain, epochFile, report.client);
  return { ...report, known_epoch };
}

/** It is no RuleViolation, because it says nothing about the record. */
class UnusableEpochFile extends Error {
  /** @param {unknown} cause */
  constructor(cause) {
    super(`the epoch file is unusable: ${cause}`);
    this.rule = cause instanceof RuleViolation ? cause.rule : undefined;
  }
}

/**
 * @param {import("./messages.js").Genesis} genesis
 * @param {() => import("./messages.js").EpochFile} readEpochs
 */
function loadEpochs(genesis, readEpochs) {
  try {
    const epochFile = readEpochs();
    return { epochFile, knownChain: new EpochChain(genesis, epochFile.epochs) };
  } catch (error) {
    throw new UnusableEpochFile(error);
  }
}

/**
 * Returns the changes up to the membership that the certificate states.
 *
 * @param {import("./messages.js").Genesis} genesis
 * @param {import("./messages.js").EpochChange[]} changes
 * @param {import("./messages.js").CommitCertificate} certificate
 */
function selectEpochs(genesis, changes, { statement }) {
  let epoch = Number(statement.epoch);
  const membership = epoch === 0 ? genesis.membership : changes[epoch - 1]?.membership;
  if (
    membership &&
    !hashMessage("membership", membership).equals(statement.summary.membership_digest)
  ) {
    epoch++;
  }
  checkRule(
    "C2",
    epoch <= changes.length,
    `the receipt needs epoch ${epoch}, but the known epochs end at ${changes.length}: epochs.json is missing or outdated, or the receipt is not of this cluster`,
  );
  return changes.slice(0, epoch);
}

/** @param {import("./messages.js").Evidence} evidence */
function getMinFormatVersion({ wrong_execution, order_contradiction }) {
  const { start_record, disputed_report, expected_header_digest, entries } = wrong_execution;
  const hasNewField = [...entries, ...order_contradiction.entries].some(
    (entry) =>
      entry.batch_kib !== 0 || entry.abandons_range || entry.marked_header_digest.length > 0,
  );
  const hasBlockRecord = isPresent(start_record) || isPresent(disputed_report);
  return hasNewField || hasBlockRecord || expected_header_digest.length > 0 ? 2 : 1;
}
