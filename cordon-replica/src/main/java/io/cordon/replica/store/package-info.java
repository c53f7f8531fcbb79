/** One copy's identity, batches, order entries and state versions. */
package io.cordon.replica.store;
