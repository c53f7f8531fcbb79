package io.cordon.client;

import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The management history up to {@code state}, verified against its history digest. */
public record History(VerifiedState state, List<ManagementRecord> records) {
  /** Returns every client by id, revoked ones included, after the applied operator changes. */
  public NavigableMap<Integer, Client> listClients(Genesis genesis) {
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    genesis.getClientsList().forEach(client -> clients.put(client.getId(), client));
    records.stream()
        .flatMap(record -> listChangedClients(record).stream())
        .forEach(client -> clients.put(client.getId(), client));
    return clients;
  }

  /** Returns the current entries, and then all earlier ones, newest first. */
  List<Client> listKeyHolders(Genesis genesis) {
    return Stream.of(
            listClients(genesis).values().stream(),
            records.reversed().stream().flatMap(record -> listChangedClients(record).stream()),
            genesis.getClientsList().stream())
        .flatMap(clients -> clients)
        .toList();
  }

  static List<Client> listChangedClients(ManagementRecord record) {
    return record.getOperatorChange().getError().isEmpty()
        ? record.getOperatorChange().getChange().getChange().getActionsList().stream()
            .filter(OperatorAction::hasPutClient)
            .map(OperatorAction::getPutClient)
            .toList()
        : List.of();
  }
}
