/**
 * The interface between the leaderless log and the {@link io.cordon.consensus.LogApplication} that
 * it replicates. {@code host.ConsensusLog} is the entry point; see docs/consensus.md.
 *
 * <p>Each subpackage uses only those before it: {@code dag}, {@code intake}, {@code commit}, {@code
 * log}, {@code exchange}, {@code paxos}, {@code validator}, {@code host}.
 *
 * <p>Three terms have a local meaning. A <em>vote</em> is a reference to a block of the previous
 * round. A block is a <em>certificate</em> for another if it references Q votes for it. A
 * <em>candidate</em> is a standby in an election.
 */
package io.cordon.consensus;
