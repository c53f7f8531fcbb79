package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.Json;
import io.cordon.gateway.VersionedCodec;
import io.cordon.operations.EpochFileUpdater;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.operations.request.ActiveCodec;
import io.cordon.operations.request.BatchInput;
import io.cordon.operations.request.BatchSender;
import io.cordon.operations.request.RequestBatch;
import io.cordon.operations.request.RequestSender;
import io.cordon.operations.request.RequestSender.Response;
import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "request",
    description = {
      "Send one JSON request, or a batch, and print the verified results.",
      "A denial is a certified result, and exits 0."
    })
final class RequestCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_COUNT = 10_000;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin RequestTimingOptions timing;

  @Option(names = "--key", required = true, paramLabel = "FILE", description = "A client key file.")
  Path keyFile;

  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description =
          "Requests with the same key for one object execute once within --retention. Each line of a batch derives its own key.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description =
          "Save the receipt for 'verify' in a new file: the whole response if FILE ends in .json, and otherwise the smaller binary record.")
  @Nullable Path receiptFile;

  @CommandLine.Parameters(
      arity = "0..1",
      paramLabel = "JSON",
      description = "The request, or - for standard input.")
  @Nullable String requestText;

  @Option(
      names = "--batch",
      paramLabel = "FILE",
      description =
          "Send JSON Lines (- is standard input), and print one result a line, in order; with --json, one response.")
  @Nullable Path batchFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (batchFile != null && requestText == null && receiptFile == null) {
      return sendBatch(new BatchInput(batchFile));
    } else if (batchFile != null || requestText == null) {
      throw new IllegalArgumentException(
          "expected either a JSON request, or --batch FILE without --receipt");
    }
    return sendRequest(
        BatchInput.parseRequest(
            requestText.equals("-")
                ? System.in.readNBytes(BatchInput.MAX_REQUEST_BYTES + 1)
                : requestText.getBytes(StandardCharsets.UTF_8)));
  }

  private int sendRequest(ObjectNode request) throws IOException, InterruptedException {
    checkReceiptFile();
    RequestOptions options = createOptions();
    try (CordonClient client = genesis.connectClient()) {
      Response response = createSender(client).sendRequest(request, options);
      ObjectNode json = response.json();
      if (response.certified() == null) {
        String label =
            json.path("may_have_executed").asBoolean()
                ? "Unknown, may have executed"
                : "Refused, not executed";
        output.printReport(json, List.of(label + ": " + json.path("detail").asText()));
        return CordonCommand.EXIT_FAILURE;
      }
      try {
        reportResult(client, json, response.certified());
      } catch (IOException | RuntimeException e) {
        throw new IOException("the request was executed, but its result was not saved: " + e, e);
      }
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  private int sendBatch(BatchInput input) throws IOException, InterruptedException {
    long timeoutMs = createOptions().timeoutMs();
    try (CordonClient client = genesis.connectClient()) {
      RequestSender sender = createSender(client);
      List<VersionedCodec> codecs = sender.waitForCodecs(System.nanoTime(), timeoutMs);
      if (codecs.isEmpty()) {
        throw new IOException("no request was sent: " + sender.describeMissingCodec());
      }
      List<ByteString> keys = input.computeRoutingKeys(codecs.getFirst().codec());
      AtomicInteger printedCount = new AtomicInteger();
      RequestBatch batch =
          new RequestBatch(
              keys,
              new BatchSender(
                  (index, options) -> sender.sendRequest(input.getRequest(index), options),
                  timing.getSettings(),
                  idempotencyKey,
                  keys.size(),
                  () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
      int failureCount =
          batch.sendRequests(
              response -> {
                boolean printsResult = response.certified() != null && !output.json;
                output.printJsonLine(
                    printsResult ? response.json().path("result") : response.json());
                if (printedCount.incrementAndGet() % PROGRESS_INTERVAL_COUNT == 0) {
                  output.printProgress(
                      "[%d/%d] requests".formatted(printedCount.get(), keys.size()));
                }
              });
      if (failureCount > 0) {
        output.printProgress(
            "error: %d of %d requests have no result".formatted(failureCount, keys.size()));
        return CordonCommand.EXIT_FAILURE;
      }
      return CordonCommand.EXIT_SUCCESS;
    }
  }

  private RequestSender createSender(CordonClient client) throws IOException {
    client.startTracking();
    ActiveCodec codec = ActiveCodec.createForCommand(client, services.createCatalog(genesis.file));
    return new RequestSender(
        client,
        codec,
        StartupCache.findCache() instanceof StartupCache cache
            ? cache.loadKey(client, keyFile)
            : client.loadKey(keyFile));
  }

  private RequestOptions createOptions() {
    Gateway.Settings settings = timing.getSettings();
    return idempotencyKey == null
        ? new RequestOptions(settings.timeoutMs())
        : RequestOptions.createIdempotent(
            settings.timeoutMs(), idempotencyKey, settings.retentionMs());
  }

  private void reportResult(CordonClient client, ObjectNode response, Outcome.Certified certified)
      throws IOException {
    output.printReport(
        response,
        List.of(response.path("result").toString(), RecordChecker.describeReceipt(response)));
    if (receiptFile != null) {
      boolean asJson = receiptFile.toString().toLowerCase(Locale.ROOT).endsWith(".json");
      DurableFiles.writePrivateFile(
          receiptFile, asJson ? Json.encodeTree(response) : certified.toRecord().toByteArray());
      new EpochFileUpdater(client, genesis.file, output::printProgress)
          .updateFile(certified.state());
    }
  }

  /** Fails before the request is sent, because a receipt cannot be fetched a second time. */
  private void checkReceiptFile() throws InvalidFileException {
    if (receiptFile == null) {
      return;
    }
    Path directory = receiptFile.toAbsolutePath().getParent();
    if (Files.exists(receiptFile, LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidFileException(receiptFile, "already exists; the request was not sent");
    }
    if (directory == null || !Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new InvalidFileException(receiptFile, "cannot be written; the request was not sent");
    }
  }
}
