package io.cordon.protocol;

import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.GlobalState;
import java.util.List;
import java.util.Locale;

/** Names the abuses for which the log suspects domains. */
public final class Abuses {
  private Abuses() {}

  public static String formatAbuse(Abuse abuse) {
    return abuse.name().replace("ABUSE_", "").toLowerCase(Locale.ROOT);
  }

  /** Returns one text such as {@code d03:flooding} for each suspicion. */
  public static List<String> describeSuspicions(Roster roster, GlobalState globalState) {
    return globalState.getSuspectedDomainsList().stream()
        .filter(suspicion -> roster.isKnownDomain(suspicion.getDomain()))
        .map(
            suspicion ->
                roster.getDomain(suspicion.getDomain()).getName()
                    + ":"
                    + formatAbuse(suspicion.getAbuse()))
        .toList();
  }
}
