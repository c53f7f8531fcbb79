/** Observes a cluster on separate machines through its endpoints, and saves that for a report. */
package io.cordon.testkit.distributed;
