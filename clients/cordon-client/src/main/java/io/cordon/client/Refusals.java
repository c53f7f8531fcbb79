package io.cordon.client;

import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Refusal;
import java.util.regex.Pattern;

/** Turns what an untrusted host says into text that is safe to log and print. */
public final class Refusals {
  private static final int MAX_DETAIL_LENGTH = 200;
  private static final Pattern UNPRINTABLE = Pattern.compile("[^\\x20-\\x7e]");

  private Refusals() {}

  /** Describes a reply that is not the expected one. */
  public static String describeReply(ManagerMessage message) {
    if (!message.hasRefusal()) {
      return message.getOutcomeUnknown()
          ? "forwarded the request, but has no receipt"
          : "unexpected reply " + message.getReplyCase();
    }
    Refusal refusal = message.getRefusal();
    String reason = refusal.getReason().name().replace("REFUSAL_REASON_", "");
    return refusal.getDetail().isEmpty()
        ? "refused with " + reason
        : "refused with " + reason + " (" + sanitizeText(refusal.getDetail()) + ")";
  }

  /** Truncates {@code text} and replaces everything but printable ASCII. */
  public static String sanitizeText(String text) {
    return UNPRINTABLE
        .matcher(text.substring(0, Math.min(text.length(), MAX_DETAIL_LENGTH)))
        .replaceAll("?");
  }
}
