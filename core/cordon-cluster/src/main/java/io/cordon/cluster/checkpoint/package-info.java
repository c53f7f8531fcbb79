/** Certifies, settles and voids checkpoints. See docs/checkpoints.md. */
package io.cordon.cluster.checkpoint;
