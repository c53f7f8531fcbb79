/** Gives heights to the batches that a quorum has voted for. */
package io.cordon.cluster.ordering;
