/** Blocks, and the DAG of the accepted ones with its tallies of votes and certificates. */
package io.cordon.consensus.dag;
