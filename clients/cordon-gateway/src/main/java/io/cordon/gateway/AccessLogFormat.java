package io.cordon.gateway;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Formats a line of the access log. A JSON tree for each line was 11% of the gateway's allocation.
 */
final class AccessLogFormat {
  private static final int EXPECTED_LINE_LENGTH = 512;

  private AccessLogFormat() {}

  static byte[] formatLine(
      RequestTrace trace,
      @Nullable String traceId,
      InetAddress address,
      int status,
      Instant endTime,
      long durationNs) {
    StringBuilder line = new StringBuilder(EXPECTED_LINE_LENGTH);
    appendText(line, "{\"time\":", endTime.toString());
    appendText(line, ",\"address\":", NetUtil.toAddressString(address));
    line.append(",\"client\":").append(trace.key == null ? "null" : trace.key.clientId());
    appendText(line, ",\"method\":", trace.method);
    appendText(line, ",\"path\":", trace.path);
    line.append(",\"status\":").append(status);
    line.append(",\"duration_ms\":").append(TimeUnit.NANOSECONDS.toMillis(durationNs));
    appendText(line, ",\"request_id\":", trace.requestId);
    appendText(line, ",\"trace_id\":", traceId);
    List<RequestTrace.Interval> intervals = trace.listIntervals(durationNs);
    if (!intervals.isEmpty()) {
      appendText(line, ",\"operation\":", trace.operation);
      line.append(",\"object\":").append(trace.object);
      appendText(line, ",\"host\":", trace.hostName);
      appendStages(line, intervals);
      appendAttempts(line, trace.attempts);
    }
    return line.append("}\n").toString().getBytes(StandardCharsets.UTF_8);
  }

  private static void appendStages(StringBuilder line, List<RequestTrace.Interval> intervals) {
    String prefix = ",\"stages_ms\":{";
    for (RequestTrace.Interval interval : intervals) {
      appendText(line, prefix, interval.stage().label);
      appendMilliseconds(line, ":", interval.endNs() - interval.startNs());
      prefix = ",";
    }
    line.append('}');
  }

  private static void appendAttempts(StringBuilder line, List<RequestTrace.Attempt> attempts) {
    line.append(",\"attempts\":[");
    String prefix = "{\"host\":";
    for (RequestTrace.Attempt attempt : attempts) {
      appendText(line, prefix, attempt.hostName);
      appendMilliseconds(line, ",\"sent_ms\":", attempt.firstSendNs);
      if (attempt.lastReplyNs > 0) {
        appendMilliseconds(line, ",\"reply_ms\":", attempt.lastReplyNs);
      }
      line.append('}');
      prefix = ",{\"host\":";
    }
    line.append(']');
  }

  /** Appends nothing if {@code text} is null. */
  private static void appendText(StringBuilder line, String prefix, @Nullable String text) {
    if (text != null) {
      JsonStringEncoder.getInstance().quoteAsString(text, line.append(prefix).append('"'));
      line.append('"');
    }
  }

  private static void appendMilliseconds(StringBuilder line, String prefix, long durationNs) {
    long tenthCount = Math.round(durationNs / 1e5);
    line.append(prefix).append(tenthCount / 10).append('.').append(tenthCount % 10);
  }
}
