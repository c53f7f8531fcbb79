/** One host's copy of the log across epochs and restarts. */
package io.cordon.consensus.log;
