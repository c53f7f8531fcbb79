package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.CordonClient;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.operations.events.EventReader;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "events",
    description = {
      "Print the certified history of convictions, exclusions, purgatory, quarantines, drains, splits and changes.",
      "With --json, each event is one JSON object on a line."
    })
final class EventsCommand implements Callable<Integer> {
  private static final long POLL_INTERVAL_MS = 1_000;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin AuditOptions audit;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Only events from this log time on, such as 2027-03-01T09:30:00Z.")
  long sinceMs;

  @Option(names = "--follow", description = "Continue with new events, also after an outage.")
  boolean follow;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CordonClient client = genesis.connectClient()) {
      EventReader reader =
          new EventReader(
              client,
              new RecordChecker(client.getCluster(), services.createCatalog(genesis.file)),
              audit.loadKey(client, genesis.file).orElse(null),
              audit.timeoutMs);
      printEvents(reader.fetchEvents(sinceMs));
      while (follow) {
        Thread.sleep(POLL_INTERVAL_MS);
        printEvents(pollEvents(reader));
      }
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  private List<ObjectNode> pollEvents(EventReader reader) {
    try {
      return reader.fetchEvents(sinceMs);
    } catch (IOException e) {
      output.printProgress("warning: " + e.getMessage() + "; trying again");
      return List.of();
    }
  }

  private void printEvents(List<ObjectNode> events) throws IOException {
    for (ObjectNode event : events) {
      if (output.json) {
        output.printJsonLine(event);
      } else {
        output.printTextLine(EventReader.formatEvent(event));
      }
    }
  }
}
