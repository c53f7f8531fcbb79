/** The contract between the deterministic cores and the manager or simulator that runs them. */
package io.cordon.protocol.runtime;
