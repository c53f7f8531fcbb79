/**
 * An object's Merkle state and the deterministic execution of batches on it; see
 * docs/state-format.md.
 *
 * <ul>
 *   <li>Executing a batch: {@code BatchExecutor}, {@code RequestAuthenticator}, {@code
 *       ServiceCall}, {@code BatchState}, {@code ExecutedBatch}, {@code ExecutionLimits}, {@code
 *       OfflineObject}, {@code ServiceResolver}, {@code ClassPathServiceResolver}
 *   <li>The trie: {@code ObjectState}, {@code TrieNode}, {@code Branch}, {@code Page}, {@code
 *       Subtree}, {@code NodePosition}, {@code Entry}, {@code KeyHash}, {@code TrieReader}, {@code
 *       TrieUpdate}, {@code StateBuilder}, {@code StateHashes}, {@code BigEndian}
 *   <li>States on disk: {@code StoredStates}, {@code PageStore}, {@code NodeRecord}, {@code
 *       PackedGroup}, {@code LoadedNodes}, {@code NodeCache}, {@code StateScrubber}, {@code
 *       StateReadException}
 *   <li>Proofs and transfers: {@code ProofRecorder}, {@code ProofStream}, {@code RecordedProof},
 *       {@code StateImporter}, {@code MissingStateException}, {@code StateChunk}, {@code
 *       StateAssembler}, {@code TrieCodec}
 * </ul>
 */
package io.cordon.execution;
