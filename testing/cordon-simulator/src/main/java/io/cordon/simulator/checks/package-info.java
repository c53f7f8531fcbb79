/** Observers that check the invariants during a simulation. */
package io.cordon.simulator.checks;
