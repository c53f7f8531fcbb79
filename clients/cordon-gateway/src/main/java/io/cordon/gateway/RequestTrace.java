package io.cordon.gateway;

import io.cordon.client.ClientKey;
import io.cordon.client.RequestObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the access log and the exported spans say about one request. Of the caller's text it has
 * only the request id and the trace context. One thread at a time uses it.
 */
final class RequestTrace implements RequestObserver {
  private static final Set<String> KNOWN_METHODS = Set.of("GET", "HEAD", "POST");
  private static final List<Stage> STAGES = List.of(Stage.values());

  /** The consecutive parts of a forwarded request. A failure skips to {@link #RESPOND}. */
  enum Stage {
    ENCODE,
    SIGN,
    ROUTE,
    CLUSTER,
    VERIFY,
    RESPOND;

    final String label = name().toLowerCase(Locale.ROOT);
  }

  /** Times are relative to the arrival of the complete request. */
  record Interval(Stage stage, long startNs, long endNs) {}

  /** The sends to one host. */
  static final class Attempt {
    final String hostName;
    final long firstSendNs;

    /** 0 without a reply. */
    long lastReplyNs;

    private Attempt(String hostName, long firstSendNs) {
      this.hostName = hostName;
      this.firstSendNs = firstSendNs;
    }
  }

  final String requestId;
  final @Nullable String traceParent;
  final String method;

  /** That of an endpoint, or "other". */
  final String path;

  final List<Attempt> attempts = new ArrayList<>(1);
  @Nullable ClientKey key;
  @Nullable String operation;
  @Nullable Integer object;

  /** The host whose receipt was returned. */
  @Nullable String hostName;

  private final long receivedNs;

  /** By stage; 0 for one that has not started. */
  private final long[] startTimesNs = new long[STAGES.size()];

  RequestTrace(HttpServer.Exchange exchange, String path) {
    this.path = path;
    receivedNs = exchange.receivedNs();
    requestId = RequestHeaders.readOrCreateRequestId(exchange.request().headers());
    traceParent = exchange.request().headers().get("traceparent");
    String methodName = exchange.request().method().name();
    method = KNOWN_METHODS.contains(methodName) ? methodName : "other";
  }

  @Override
  public void onSigned() {
    startStage(Stage.ROUTE);
  }

  @Override
  public void onSent(String recipientName) {
    startStage(Stage.CLUSTER);
    if (findAttempt(recipientName) == null) {
      attempts.add(new Attempt(recipientName, getElapsedNs()));
    }
  }

  @Override
  public void onReply(String senderName) {
    if (findAttempt(senderName) instanceof Attempt attempt) {
      attempt.lastReplyNs = getElapsedNs();
    }
  }

  @Override
  public void onReceiptVerified(String senderName) {
    hostName = senderName;
    if (findAttempt(senderName) instanceof Attempt attempt) {
      startTimesNs[Stage.VERIFY.ordinal()] = attempt.lastReplyNs;
    }
  }

  /** A repeat, as for the encoding of another service version, has no effect. */
  void startStage(Stage stage) {
    if (startTimesNs[stage.ordinal()] == 0) {
      startTimesNs[stage.ordinal()] = getElapsedNs();
    }
  }

  long getElapsedNs() {
    return System.nanoTime() - receivedNs;
  }

  /**
   * Divides {@code durationNs} among the started stages. It is empty unless the request was
   * forwarded.
   */
  List<Interval> listIntervals(long durationNs) {
    List<Interval> intervals = new ArrayList<>();
    long endNs = durationNs;
    for (Stage stage : STAGES.reversed()) {
      long startNs = startTimesNs[stage.ordinal()];
      if (startNs > 0 || (stage == Stage.ENCODE && !intervals.isEmpty())) {
        intervals.add(new Interval(stage, startNs, endNs));
        endNs = startNs;
      }
    }
    return intervals.reversed();
  }

  private @Nullable Attempt findAttempt(String name) {
    for (Attempt attempt : attempts) {
      if (attempt.hostName.equals(name)) {
        return attempt;
      }
    }
    return null;
  }
}
