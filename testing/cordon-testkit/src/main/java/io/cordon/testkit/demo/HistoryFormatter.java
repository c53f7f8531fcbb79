package io.cordon.testkit.demo;

import com.google.protobuf.TextFormat;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes the sanctions and replacements in a scenario's {@code management.txt}. */
final class HistoryFormatter {
  private Roster roster;
  private final Map<Integer, View> views = new HashMap<>();

  private HistoryFormatter(Genesis genesis) {
    roster = new Roster(genesis.getMembership());
  }

  /** Returns one line per event, with log time counted from the first event. */
  static List<String> describeHistory(Genesis genesis, Path historyFile) throws IOException {
    HistoryFormatter formatter = new HistoryFormatter(genesis);
    List<String> lines = new ArrayList<>();
    long originMs = 0;
    for (String text : Files.readAllLines(historyFile)) {
      ManagementRecord record = TextFormat.parse(text, ManagementRecord.class);
      for (String event : formatter.describeRecord(record)) {
        originMs = lines.isEmpty() ? record.getLogTimeMs() : originMs;
        lines.add("%+6d ms  %s".formatted(record.getLogTimeMs() - originMs, event));
      }
    }
    return lines;
  }

  private List<String> describeRecord(ManagementRecord record) {
    return switch (record.getEventCase()) {
      case MEMBERSHIP_CHANGE -> describeMembership(record.getMembershipChange().getMembership());
      case VIEW_CHANGE -> describeView(record.getViewChange());
      case PURGATORY_CHANGE -> {
        PurgatoryChange change = record.getPurgatoryChange();
        String verb = change.getEntered() ? " enters purgatory" : " leaves purgatory";
        yield change.getHostsList().stream().map(host -> getHostName(host) + verb).toList();
      }
      default -> List.of();
    };
  }

  private List<String> describeMembership(Membership membership) {
    List<String> events = new ArrayList<>();
    for (int index : roster.getActiveDomains()) {
      Domain domain = membership.getDomains(index);
      if (domain.hasExclusion()) {
        String corroborators =
            domain.getExclusion().getCorroboratorsList().stream()
                .map(corroborator -> roster.getDomain(corroborator.getDomain()).getName())
                .collect(Collectors.joining(", "));
        events.add(
            "domain %s is excluded: %s each verified the evidence"
                .formatted(domain.getName(), corroborators));
      }
    }
    roster = new Roster(membership);
    return events;
  }

  private List<String> describeView(ViewChange change) {
    View view = change.getView();
    View previous = views.put(view.getShard(), view);
    if (previous == null) {
      return List.of();
    }
    List<String> events = new ArrayList<>();
    String prefix =
        (view.getObjectRangesCount() == 0 ? "object " : "shard ") + view.getShard() + ": ";
    String suffix = " (%d of %d members)".formatted(view.getMembersCount(), view.getReplicaCount());
    for (Removal removal : change.getRemovalsList()) {
      String verb =
          switch (removal.getCause()) {
            case CAUSE_DISPLACED -> " is displaced";
            case CAUSE_SUBSTITUTED -> " becomes a learner";
            default -> " is convicted";
          };
      events.add(
          prefix + "the replica on " + getHostName(removal.getMember().getHost()) + verb + suffix);
    }
    for (Member member : view.getMembersList()) {
      if (Views.findByReplicaId(previous.getMembersList(), member.getReplicaId()) == null) {
        events.add(
            prefix
                + "a replacement on "
                + getHostName(member.getHost())
                + " has caught up and joins"
                + suffix);
      }
    }
    return events;
  }

  private String getHostName(int host) {
    return roster.getHost(host).getName();
  }
}
