/**
 * Splits of shards. {@code SplitQueue} decides which shard splits next, {@code Splits} takes one
 * through its stages, and {@code ChildShards} creates the new shard.
 */
package io.cordon.cluster.split;
