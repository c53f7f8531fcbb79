/** Runs a cluster of real processes on this machine under load and faults. */
package io.cordon.testkit.scenario;
