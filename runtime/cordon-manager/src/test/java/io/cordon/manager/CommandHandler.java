package io.cordon.manager;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongConsumer;

/** An event handler that exercises its environment on a client's text commands. */
final class CommandHandler implements EventHandler {
  private static final StorageKey KEY = new StorageKey(Table.REPLICA_STATE, 0, 0);

  private final Environment environment;
  private final Storage storage;
  private final LongConsumer commandCounter;
  private ClientConnection lastClient;
  private String notReadyReason = "no command yet";

  CommandHandler(HostContext context, ServiceResolver unusedServices) {
    environment = context.environment();
    storage = environment.getLogStorage();
    commandCounter = environment.getMetrics().registerCounter("commands", "Commands received.");
  }

  public static void main(String[] arguments) throws IOException {
    Manager.runManager(HostDirectory.readDirectory(Path.of(arguments[0])), CommandHandler::new);
  }

  @Override
  public void start() {
    environment
        .getMetrics()
        .registerGauge(
            "on_event_loop",
            "Whether gauges are read on the loop.",
            () -> Thread.currentThread().getName().startsWith("cordon-loop") ? 1 : 0);
  }

  @Override
  public void onPeerMessage(int host, Channel channel, ByteString message) {
    if (channel == Channel.REPLICA) {
      environment.getNetwork().send(host, Channel.CONSENSUS, message);
    } else {
      sendReply("answer from " + host);
    }
  }

  @Override
  public void onClientMessage(ClientConnection connection, ByteString message) {
    lastClient = connection;
    notReadyReason = "";
    commandCounter.accept(1);
    String[] words = message.toStringUtf8().split(" ");
    switch (words[0]) {
      case "ask" ->
          environment.getNetwork().send(Integer.parseInt(words[1]), Channel.REPLICA, message);
      case "put" -> {
        storage.put(KEY, ByteString.copyFromUtf8(words[1]));
        storage.sync(() -> sendReply("synced"));
      }
      case "get" ->
          sendReply(
              storage.getOrigin()
                  + " "
                  + Objects.requireNonNullElse(storage.get(KEY), ByteString.EMPTY).toStringUtf8());
      case "hang" -> {
        for (int count = 0; count < Integer.parseInt(words[1]); count++) {
          environment.compute(CommandHandler::sleepUntilInterrupted, _ -> {});
        }
        environment.compute(
            () -> Thread.currentThread().getName(),
            name -> sendReply(name + " " + Thread.currentThread().getName()));
      }
      case "throw" -> throwIn(words[1]);
      default -> throw new IllegalArgumentException(words[0]);
    }
  }

  @Override
  public HostStatus getStatus() {
    return HostStatus.newBuilder().setNotReadyReason(notReadyReason).build();
  }

  private void throwIn(String eventKind) {
    Runnable failure = () -> checkInvariant(false, "broken in %s", eventKind);
    switch (eventKind) {
      case "timer" -> environment.schedule(1, failure);
      case "deferred" -> environment.defer(failure);
      case "sync" -> storage.sync(failure);
      case "callback" -> environment.compute(() -> 0, _ -> failure.run());
      case "worker" ->
          environment.compute(
              () -> {
                failure.run();
                return 0;
              },
              _ -> {});
      default -> failure.run();
    }
  }

  private void sendReply(String text) {
    lastClient.send(ByteString.copyFromUtf8(text));
  }

  private static boolean sleepUntilInterrupted() {
    try {
      Thread.sleep(Long.MAX_VALUE);
      return false;
    } catch (InterruptedException e) {
      return true;
    }
  }
}
