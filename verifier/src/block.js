import { isActiveHostOf } from "./chain.js";
import { decodeExcerpt, getEncoding, isPresent } from "./codec.js";
import { hashMessage, hashParts } from "./digests.js";
import { checkRule } from "./rules.js";

/** @import { EpochChain } from "./chain.js" */
/** @import { BlockRecord, SignedBlockHeader } from "./messages.js" */

const MAX_CONTENT_BYTES = 2 * 2 ** 20;

/**
 * @param {EpochChain} chain
 * @param {SignedBlockHeader} block
 */
export function verifyBlockSignature(chain, block) {
  const membership = chain.getMembership(block.header.epoch);
  checkRule(
    "T2",
    isActiveHostOf(membership, block.host, block.header.domain),
    `host ${block.host} is not an active host of domain ${block.header.domain}`,
  );
  checkRule(
    "T3",
    chain.isSignedByHost(membership, block, "block", hashMessage("block", block.header)),
    `the block signature of host ${block.host} is invalid`,
  );
}

/**
 * Returns the replica and the checkpoint that the record states.
 *
 * @param {EpochChain} chain
 * @param {BlockRecord} record
 * @returns {{replica_id: bigint, height: bigint, order_hash: Buffer}}
 */
export function verifyBlockRecord(chain, { block, content, report, join }) {
  verifyBlockSignature(chain, block);
  checkRule(
    "B1",
    content.length <= MAX_CONTENT_BYTES &&
      hashParts("block_content", content).equals(block.header.content_digest),
    "the content is too large or does not match the block's header",
  );
  const payload = decodeExcerpt("PayloadExcerpt", decodeExcerpt("ContentExcerpt", content).payload);
  const [record, records] = isPresent(join)
    ? [join, payload.joins]
    : [report, payload.checkpoint_reports];
  checkRule(
    "B2",
    isPresent(record) && records.some((other) => getEncoding(other).equals(getEncoding(record))),
    "the block's payload does not include the record",
  );
  return isPresent(join)
    ? {
        replica_id: join.replica_id,
        height: join.checkpoint_height,
        order_hash: join.checkpoint_order_hash,
      }
    : report;
}
