/** Turns the client history, the management history and the faults into {@code report.json}. */
package io.cordon.testkit.report;
