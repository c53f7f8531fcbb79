/**
 * Probes: hosts outside a group check first hand whether a member withholds votes, headers, reports
 * or batches. See docs/probes.md. The three roles are {@link
 * io.cordon.replica.probe.ProbeRequester}, {@link io.cordon.replica.probe.Witness} and {@link
 * io.cordon.replica.probe.Responder}.
 */
package io.cordon.replica.probe;
