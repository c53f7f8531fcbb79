package io.cordon.client;

/**
 * Is told of one request's progress. The calls run on one event loop, precede the outcome, and must
 * not block.
 */
public interface RequestObserver {
  RequestObserver NONE = new RequestObserver() {};

  default void onSigned() {}

  /** Hedges and retries call it again. */
  default void onSent(String hostName) {}

  /** The reply is a refusal, or a receipt that is not yet verified. */
  default void onReply(String hostName) {}

  /** This host's receipt decides the outcome. */
  default void onReceiptVerified(String hostName) {}
}
