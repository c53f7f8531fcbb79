/** Builds a copy from its disk or its peers, and writes its snapshots. */
package io.cordon.replica.transfer;
