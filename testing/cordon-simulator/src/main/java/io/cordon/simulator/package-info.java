/** Runs the production cores of a whole cluster from one seed. See docs/simulator.md. */
package io.cordon.simulator;
