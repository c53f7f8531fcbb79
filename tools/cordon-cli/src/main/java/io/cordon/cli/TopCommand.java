package io.cordon.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.cordon.client.CordonClient;
import io.cordon.manager.status.ActivityTables;
import io.cordon.manager.status.ClusterActivity;
import io.cordon.operations.TextTable;
import io.cordon.operations.status.ActivityFetcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "top",
    description = {
      "Show the busiest objects, shards, clients and hosts, and the progress of a recovery.",
      "On a terminal it refreshes every 2 s until Ctrl-C. It needs the hosts' HTTP ports."
    })
final class TopCommand implements Callable<Integer> {
  private static final long REFRESH_INTERVAL_MS = 2_000;
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "10",
      description = "Rows of each table; --json has all. Default: 10.")
  int maxRowCount;

  @Option(names = "--once", description = "Print one report, even on a terminal.")
  boolean once;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "3",
      converter = TimeoutConverter.class,
      description = "For the hosts' reports. Default: 3.")
  long timeoutMs;

  @Mixin OutputOptions output;

  private final ObjectMapper mapper =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  @Override
  @SuppressWarnings("SystemConsoleNull") // From JDK 25 on, it is again null without a terminal.
  public Integer call() throws IOException, InterruptedException {
    if (maxRowCount < 1) {
      throw new IllegalArgumentException("--limit is " + maxRowCount + ", expected at least 1");
    }
    try (CordonClient client = genesis.connectClient();
        ActivityFetcher fetcher = new ActivityFetcher(client, timeoutMs)) {
      if (once || output.json || System.console() == null || !System.console().isTerminal()) {
        printActivity(fetcher.fetchActivity());
        return CordonCommand.EXIT_SUCCESS;
      }
      PrintWriter terminal = output.command.commandLine().getOut();
      while (!terminal.checkError()) {
        refreshScreen(terminal, fetcher);
        Thread.sleep(REFRESH_INTERVAL_MS);
      }
      return CordonCommand.EXIT_FAILURE;
    }
  }

  private void refreshScreen(PrintWriter terminal, ActivityFetcher fetcher) {
    try {
      ClusterActivity activity = fetcher.fetchActivity();
      terminal.print(CLEAR_SCREEN);
      printActivity(activity);
    } catch (IOException e) {
      terminal.append(CLEAR_SCREEN).flush();
      output.printProgress("error: " + e.getMessage());
    }
  }

  private static Object abbreviateCell(Object cell) {
    return cell instanceof String text && text.matches("[\\d,-]+,[\\d-]+")
        ? TextTable.abbreviateObjects(text)
        : cell;
  }

  private void printActivity(ClusterActivity activity) {
    ActivityTables tables = new ActivityTables(activity, maxRowCount);
    List<String> lines = new ArrayList<>(tables.listSummaryLines());
    for (ActivityTables.Table table : tables.listTables()) {
      TextTable text =
          new TextTable(
              table.headings().stream()
                  .map(heading -> heading.toUpperCase(Locale.ROOT))
                  .toArray(String[]::new));
      table
          .rows()
          .forEach(row -> text.addRow(row.stream().map(TopCommand::abbreviateCell).toArray()));
      lines.addAll(text.formatLines());
    }
    output.printReport(mapper.valueToTree(activity), lines);
  }
}
