/**
 * Digests, signatures and Merkle trees. A {@link io.cordon.protocol.crypto.Purpose} separates their
 * uses.
 */
package io.cordon.protocol.crypto;
