/** One copy's role, its state versions, and in {@code ReplicaStore} all that it keeps on disk. */
package io.cordon.replica.store;
