/** The entry point. It routes one host's messages and ticks, and switches the host's role. */
package io.cordon.consensus.host;
