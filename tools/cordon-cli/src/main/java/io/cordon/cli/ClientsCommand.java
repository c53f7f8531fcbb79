package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.backup.ExportFormat;
import io.cordon.gateway.Json;
import io.cordon.operations.TextTable;
import io.cordon.protocol.proto.Client;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "clients",
    description = "List the certified clients with their ids and roles, revoked ones included.")
final class ClientsCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin HistoryOptions history;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ObjectNode report = Json.createObject();
    ArrayNode entries = report.putArray("clients");
    TextTable table = new TextTable("ID", "NAME", "ROLES", "STATE", "RATE LIMIT", "PUBLIC KEY");
    for (Client client :
        history
            .fetchHistory(genesis)
            .listClients(genesis.readIdentityWithEpochs().getGenesis())
            .values()) {
      ObjectNode entry = ExportFormat.formatClient(client);
      entries.add(entry);
      table.addRow(
          client.getId(),
          client.getName(),
          entry.path("roles"),
          client.getRevoked() ? "revoked" : "active",
          client.getRateLimit() == 0 ? "default" : client.getRateLimit(),
          entry.path("public_key"));
    }
    List<String> lines = new ArrayList<>(List.of("Clients: " + entries.size() + "."));
    lines.addAll(table.formatLines());
    output.printReport(report, lines);
    return CordonCommand.EXIT_SUCCESS;
  }
}
