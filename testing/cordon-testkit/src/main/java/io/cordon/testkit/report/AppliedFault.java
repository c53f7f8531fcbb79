package io.cordon.testkit.report;

import io.cordon.testkit.files.Fault;
import io.cordon.testkit.load.HistoryClock;

/** A fault and the time, on the history's clock, at which it began. */
public record AppliedFault(Fault fault, long timeNs) {
  long getTimeMs() {
    return timeNs / HistoryClock.NANOS_PER_MILLI;
  }
}
