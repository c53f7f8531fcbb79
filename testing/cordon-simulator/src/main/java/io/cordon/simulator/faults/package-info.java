/** Fault schedules that stay within the assumptions of the promises. */
package io.cordon.simulator.faults;
