/** Decides which hosts hold each shard. See docs/placement.md. */
package io.cordon.cluster.placement;
