/** Validates the genesis, and verifies and applies operator changes. */
package io.cordon.cluster.operator;
