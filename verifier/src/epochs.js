import { createMembership, parseStoredEpochs } from "./codec.js";

/** @import { EpochChange, Genesis } from "./messages.js" */

/**
 * Returns the changes in an epoch file. They are not yet verified.
 *
 * @param {Genesis} genesis
 * @param {string} text
 * @returns {EpochChange[]}
 */
export function parseEpochs(genesis, text) {
  const { format_version, epochs, deltas } = parseStoredEpochs(text);
  if (format_version === 1) return epochs;
  if (format_version !== 2)
    throw new Error(`the epoch file has format_version ${format_version}, expected 1 or 2`);
  let current = genesis.membership;
  return deltas.map(({ certificate, membership, domain_indexes, host_indexes }) => {
    current = createMembership({
      ...membership,
      domains: replaceElements(current.domains, domain_indexes, membership.domains),
      hosts: replaceElements(current.hosts, host_indexes, membership.hosts),
    });
    return { certificate, membership: current };
  });
}

/**
 * @template T
 * @param {T[]} previous
 * @param {number[]} indexes
 * @param {T[]} elements
 * @returns {T[]}
 */
function replaceElements(previous, indexes, elements) {
  if (indexes.length !== elements.length)
    throw new Error(`delta has ${indexes.length} indexes for ${elements.length} elements`);
  const next = [...previous];
  for (const [position, index] of indexes.entries()) {
    if (index > next.length)
      throw new Error(`delta has index ${index}, expected 0 to ${next.length}`);
    next[index] = elements[position];
  }
  return next;
}
