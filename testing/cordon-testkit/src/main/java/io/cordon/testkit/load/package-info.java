/** Sends a trace to a cluster and records the history. */
package io.cordon.testkit.load;
