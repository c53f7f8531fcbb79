package io.cordon.client;

import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.ChangeLedger;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The management history up to {@code state}, verified against its history digest. */
public record History(VerifiedState state, List<ManagementRecord> records) {
  /** Returns every client by id, revoked ones included, after the applied operator changes. */
  public NavigableMap<Integer, Client> listClients(Genesis genesis) {
    NavigableMap<Integer, Client> clients = new TreeMap<>();
    genesis.getClientsList().forEach(client -> clients.put(client.getId(), client));
    records.stream()
        .flatMap(record -> ClientActions.listWrittenClients(record).stream())
        .forEach(client -> clients.put(client.getId(), client));
    return clients;
  }

  /** Returns the current entries, and then all earlier ones, newest first. */
  List<Client> listKeyHolders(Genesis genesis) {
    return Stream.of(
            listClients(genesis).values().stream(),
            records.reversed().stream()
                .flatMap(record -> ClientActions.listWrittenClients(record).stream()),
            genesis.getClientsList().stream())
        .flatMap(clients -> clients)
        .toList();
  }

  /** Returns the recorded outcome of {@code change}. */
  public Optional<ManagementRecord> findRecord(OperatorChange change) {
    return records.stream()
        .filter(
            record ->
                record.hasOperatorChange()
                    && record.getOperatorChange().getChange().getChange().equals(change))
        .findFirst();
  }

  /**
   * Throws if the log would ignore {@code change}, because it has expired or conflicts with a
   * recorded one.
   */
  public void checkSequence(OperatorChange change) throws IOException {
    ChangeLedger ledger = ChangeLedger.getDefaultInstance();
    for (ManagementRecord record : records) {
      long sequence = ChangeLedgers.getRecordedSequence(record.getOperatorChange());
      if (record.hasOperatorChange()
          && !Delegates.isDelegated(record.getOperatorChange().getChange().getChange())
          && sequence >= change.getSequence()) {
        ledger =
            ChangeLedgers.recordChange(
                ledger, record.getOperatorChange().getChange().getChange(), sequence);
      }
    }
    try {
      ChangeLedgers.checkChange(
          ledger, change, state.getGlobalState().getOperatorSequence(), state.getLogTimeMs());
    } catch (InvalidMessageException e) {
      throw new IOException(e.getMessage() + "; prepare and sign this one again", e);
    }
  }
}
