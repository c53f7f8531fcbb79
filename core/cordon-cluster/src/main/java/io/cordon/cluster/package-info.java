/**
 * The state machine that every standby runs on committed payloads. {@link
 * io.cordon.cluster.ClusterStateMachine#applyCommit} calls the rules in order; see
 * docs/management.md. {@code PayloadQueue} is the validator's, and is not replicated.
 *
 * <p>Each subpackage uses only those before it: {@code state}, {@code upgrade}, {@code placement},
 * {@code suspicion}, {@code ordering}, {@code checkpoint}, {@code operator}.
 */
package io.cordon.cluster;
