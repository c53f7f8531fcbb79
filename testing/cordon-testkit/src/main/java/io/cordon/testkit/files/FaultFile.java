package io.cordon.testkit.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.adversary.Behaviors;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.SplitShard;
import io.cordon.testkit.files.Fault.Action;
import io.cordon.testkit.files.Fault.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads {@code faults.jsonl}. A mistake in it must fail before the cluster starts. */
public final class FaultFile {
  private static final List<String> BEHAVIORS = Behaviors.getAllNames();
  private static final List<String> FIELDS =
      List.of(
          "at_ms",
          "action",
          "targets",
          "disk",
          "duration_ms",
          "one_way",
          "behavior",
          "object",
          "shard");

  private FaultFile() {}

  public static List<Fault> readFaults(Path file, Genesis genesis) throws IOException {
    Map<String, List<String>> hostsByDomain = new LinkedHashMap<>();
    for (Host host : genesis.getMembership().getHostsList()) {
      String domain = genesis.getMembership().getDomains(host.getDomain()).getName();
      hostsByDomain.computeIfAbsent(domain, _ -> new ArrayList<>()).add(host.getName());
    }
    return readFaults(file, hostsByDomain);
  }

  /** Reads a schedule for the cluster that has these host names in each domain. */
  public static List<Fault> readFaults(Path file, Map<String, List<String>> hostsByDomain)
      throws IOException {
    List<Fault> faults = new ArrayList<>();
    JsonLine.readLines(
        file,
        line -> {
          Fault fault = parseFault(line, hostsByDomain);
          double minimumMs = faults.isEmpty() ? 0 : faults.getLast().atMs();
          if (fault.atMs() < minimumMs) {
            throw line.createError("at_ms must be at least " + minimumMs + ", got " + fault.atMs());
          }
          faults.add(fault);
        });
    return faults;
  }

  private static Fault parseFault(JsonLine line, Map<String, List<String>> hostsByDomain) {
    for (Map.Entry<String, JsonNode> field : line.getFields().properties()) {
      if (!FIELDS.contains(field.getKey())) {
        throw line.createError("unknown field '" + field.getKey() + "'; expected one of " + FIELDS);
      }
    }
    Action action = line.getEnum("action", Action.class);
    if (action == Action.SPLIT) {
      return parseSplit(line);
    }
    List<String> hosts = line.hasField("targets") ? resolveTargets(line, hostsByDomain) : List.of();
    if (hosts.isEmpty()) {
      if (action != Action.HEAL) {
        throw line.createError("targets must name at least one host or domain");
      }
      hosts = hostsByDomain.values().stream().flatMap(List::stream).toList();
    }
    List<String> behaviors = action == Action.COMPROMISE ? line.getNames("behavior") : List.of();
    if (action == Action.COMPROMISE && (behaviors.isEmpty() || !BEHAVIORS.containsAll(behaviors))) {
      throw line.createError("behavior must be among " + BEHAVIORS + ", got " + behaviors);
    }
    return new Fault(
        line.getDouble("at_ms"),
        action,
        hosts,
        line.hasField("disk") ? line.getEnum("disk", Disk.class) : Disk.KEEP,
        action.hasDuration() ? line.getIndex("duration_ms") : 0,
        line.hasField("one_way") && line.getBoolean("one_way"),
        behaviors,
        /* split= */ null);
  }

  private static Fault parseSplit(JsonLine line) {
    if (line.hasField("object") == line.hasField("shard") || line.hasField("targets")) {
      throw line.createError("split needs either object or shard, and no targets");
    }
    SplitShard.Builder split =
        line.hasField("object")
            ? SplitShard.newBuilder().setObject(line.getIndex("object"))
            : SplitShard.newBuilder().setShard(line.getIndex("shard"));
    return new Fault(
        line.getDouble("at_ms"),
        Action.SPLIT,
        List.of(),
        Disk.KEEP,
        /* durationMs= */ 0,
        /* oneWay= */ false,
        List.of(),
        split.build());
  }

  private static List<String> resolveTargets(
      JsonLine line, Map<String, List<String>> hostsByDomain) {
    Set<String> hosts = new LinkedHashSet<>();
    for (String target : line.getNames("targets")) {
      if (hostsByDomain.containsKey(target)) {
        hosts.addAll(hostsByDomain.get(target));
      } else if (hostsByDomain.values().stream().anyMatch(names -> names.contains(target))) {
        hosts.add(target);
      } else {
        throw line.createError("target '" + target + "' is not a host or domain of the cluster");
      }
    }
    return List.copyOf(hosts);
  }
}
