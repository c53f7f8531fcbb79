/** Decides which hosts hold each object. See docs/placement.md. */
package io.cordon.cluster.placement;
