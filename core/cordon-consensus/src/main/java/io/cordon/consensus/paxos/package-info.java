/** Paxos among a domain's standbys on the blocks that the domain signs next. */
package io.cordon.consensus.paxos;
