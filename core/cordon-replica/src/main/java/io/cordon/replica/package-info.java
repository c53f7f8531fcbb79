/**
 * The replicas of one host. {@link io.cordon.replica.ReplicaHost} is the entry point; see
 * docs/replication.md. A {@code Replica} is one copy of a shard, and connects the classes that work
 * on that copy. {@code ReplicaSet} creates and deletes copies.
 *
 * <p>Each subpackage uses only those before it: {@code probe}, {@code store}, {@code host}, {@code
 * execution}, {@code ordering}, {@code endorsement}, {@code dispute}, {@code transfer}, {@code
 * changes}.
 */
package io.cordon.replica;
