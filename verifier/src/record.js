import { EpochChain } from "./chain.js";
import { decodeRecord, isPresent } from "./codec.js";
import { verifyExclusion } from "./exclusion.js";
import { verifyReceipt } from "./receipt.js";
import { checkRule } from "./rules.js";

/**
 * Returns what a valid record states, with 64-bit numbers as strings.
 *
 * @param {import("./messages.js").Genesis} genesis
 * @param {Buffer} file
 * @throws {import("./rules.js").RuleViolation}
 */
export function verifyRecord(genesis, file) {
  const { format_version, epochs, receipt, exclusion } = decodeRecord(file);
  const maxVersion = isPresent(exclusion) ? 2 : 1;
  checkRule(
    "F3",
    format_version >= getMinFormatVersion(exclusion.evidence) && format_version <= maxVersion,
    `format_version is ${format_version}, expected ${maxVersion}`,
  );
  checkRule("F4", isPresent(receipt) || isPresent(exclusion), "the record has no kind");
  const chain = new EpochChain(genesis, epochs);
  return isPresent(receipt) ? verifyReceipt(chain, receipt) : verifyExclusion(chain, exclusion);
}

/** @param {import("./messages.js").Evidence} evidence */
function getMinFormatVersion({ wrong_execution, order_contradiction }) {
  const { start_record, disputed_report, entries } = wrong_execution;
  const hasNewField = [...entries, ...order_contradiction.entries].some(
    (entry) => entry.batch_kib !== 0 || entry.marked_header_digest.length > 0,
  );
  return hasNewField || isPresent(start_record) || isPresent(disputed_report) ? 2 : 1;
}
