/** Builds initial states with many prescriptions from a seed, without sending requests. */
package io.cordon.testkit.preload;
