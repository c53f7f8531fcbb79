/** Compares this host's log with its peers', fetches what it lacks and serves what they lack. */
package io.cordon.consensus.exchange;
