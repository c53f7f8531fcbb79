import { createHash, createPublicKey, verify } from "node:crypto";
import { getEncoding } from "./codec.js";
import { checkRule } from "./rules.js";

/** @import { MerklePath } from "./messages.js" */

const FIELD_PRIME = 2n ** 255n - 19n;
const ORDER_EIGHT_Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
const SMALL_ORDER_Y = [0n, 1n, FIELD_PRIME - 1n, ORDER_EIGHT_Y, FIELD_PRIME - ORDER_EIGHT_Y];

/** @param {string} purpose */
function encodeTag(purpose) {
  return Buffer.from(`cordon/1/${purpose}\0`, "ascii");
}

/** @param {bigint | number} value */
export function encodeUint64(value) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(BigInt(value));
  return bytes;
}

/**
 * @param {string} purpose
 * @param {Buffer[]} parts
 * @returns {Buffer}
 */
export function hashParts(purpose, ...parts) {
  return createHash("sha256")
    .update(Buffer.concat([encodeTag(purpose), ...parts]))
    .digest();
}

/**
 * @param {string} purpose
 * @param {object} message
 */
export function hashMessage(purpose, message) {
  return hashParts(purpose, getEncoding(message));
}

/**
 * @param {Buffer} clusterId
 * @param {Buffer} publicKey
 * @param {string} purpose
 * @param {Buffer} digest
 * @param {Buffer} signature
 */
export function isValidSignature(clusterId, publicKey, purpose, digest, signature) {
  const message = Buffer.concat([encodeTag(purpose), clusterId, digest]);
  return isValidEd25519(publicKey, message, signature);
}

/**
 * Versions of Node.js disagree on points of small order and on unreduced coordinates.
 *
 * @param {Buffer} point
 */
function isWeakPoint(point) {
  const y = BigInt.asUintN(255, BigInt(`0x${Buffer.from(point).reverse().toString("hex")}`));
  return y >= FIELD_PRIME || SMALL_ORDER_Y.includes(y);
}

/**
 * @param {Buffer} publicKey
 * @param {Buffer} message
 * @param {Buffer} signature
 */
export function isValidEd25519(publicKey, message, signature) {
  if (publicKey.length !== 32 || signature.length !== 64) return false;
  if (isWeakPoint(publicKey) || isWeakPoint(signature.subarray(0, 32))) return false;
  const key = createPublicKey({
    format: "jwk",
    key: { kty: "OKP", crv: "Ed25519", x: publicKey.toString("base64url") },
  });
  return verify(null, message, key, signature);
}

/**
 * @param {Buffer} leaf
 * @param {MerklePath} path
 */
export function computeRoot(leaf, { index, leaf_count, siblings }) {
  checkRule(
    "M1",
    index < leaf_count && leaf_count < 2 ** 31,
    `index ${index} is outside leaf_count ${leaf_count}`,
  );
  let node = leaf;
  let usedCount = 0;
  for (
    let position = index, width = leaf_count;
    width > 1;
    position >>= 1, width = Math.ceil(width / 2)
  ) {
    if ((position ^ 1) >= width) continue;
    const sibling = siblings[usedCount++];
    checkRule("M2", sibling?.length === 32, `sibling ${usedCount - 1} is missing or not a digest`);
    node = hashParts("merkle_node", ...(position % 2 === 0 ? [node, sibling] : [sibling, node]));
  }
  checkRule(
    "M2",
    usedCount === siblings.length,
    `path has ${siblings.length} siblings, expected ${usedCount}`,
  );
  return hashParts("merkle_root", encodeUint64(leaf_count), node);
}
