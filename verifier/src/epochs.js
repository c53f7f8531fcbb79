import { createMembership, isPresent, parseStoredEpochs } from "./codec.js";
import { hashMessage } from "./digests.js";
import { checkRule } from "./rules.js";

/** @import { EpochFile, Genesis } from "./messages.js" */

/**
 * Returns the content of an epoch file. It is not yet verified.
 *
 * @param {Genesis} genesis
 * @param {string} text
 * @returns {EpochFile}
 */
export function parseEpochs(genesis, text) {
  const { format_version, epochs, deltas, client_names } = parseStoredEpochs(text);
  if (format_version === 1) return { epochs, client_names };
  if (format_version !== 2)
    throw new Error(`the epoch file has format_version ${format_version}, expected 1 or 2`);
  let current = genesis.membership;
  const changes = deltas.map(({ certificate, membership, domain_indexes, host_indexes }) => {
    current = createMembership({
      ...membership,
      domains: replaceElements(current.domains, domain_indexes, membership.domains),
      hosts: replaceElements(current.hosts, host_indexes, membership.hosts),
    });
    return { certificate, membership: current };
  });
  return { epochs: changes, client_names };
}

/**
 * Returns the certified name of a client that was enrolled after genesis, if the file has it.
 *
 * @param {import("./chain.js").EpochChain} chain All epochs of `epochFile`.
 * @param {EpochFile} epochFile
 * @param {number} clientId
 */
export function findEnrolledName(chain, { client_names }, clientId) {
  if (!client_names || !isPresent(client_names)) return undefined;
  const { certificate, names } = client_names;
  chain.verifyMinimalCertificate(certificate, chain.getMembership(certificate.statement.epoch));
  checkRule(
    "N1",
    hashMessage("client_names", names).equals(certificate.statement.summary.client_names_digest),
    "the client names are not certified",
  );
  if (chain.isForgeable(certificate.statement)) return undefined;
  return names.clients.find(({ id }) => id === clientId)?.name;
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
