package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.RequestOptions;
import io.cordon.gateway.Gateway;
import io.cordon.gateway.GatewayBackend;
import io.cordon.gateway.Json;
import io.cordon.gateway.JsonRequest;
import io.cordon.gateway.Problem;
import io.cordon.gateway.ReceiptJson;
import io.cordon.gateway.VersionedCodec;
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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "request",
    description = {
      "Send one JSON request and print its verified result.",
      "A denial is a certified result, and exits 0."
    })
final class RequestCommand implements Callable<Integer> {
  private static final int MAX_INPUT_BYTES = 64 << 10;

  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;
  @Mixin RequestTimingOptions timing;

  @Option(names = "--key", required = true, paramLabel = "FILE", description = "A client key file.")
  Path keyFile;

  @Option(
      names = "--idempotency-key",
      paramLabel = "TEXT",
      description = "Requests with the same key execute once.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--receipt",
      paramLabel = "FILE",
      description =
          "Save the receipt for 'verify' in a new file: the whole response if FILE ends in .json, and otherwise the smaller binary record.")
  @Nullable Path receiptFile;

  @CommandLine.Parameters(
      paramLabel = "JSON",
      description = "The request, or - for standard input.")
  String requestText;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode request = Json.parseObject(readInput());
    checkReceiptFile();
    Gateway.Settings settings = timing.getSettings();
    RequestOptions options =
        idempotencyKey == null
            ? new RequestOptions(settings.timeoutMs())
            : RequestOptions.createIdempotent(
                settings.timeoutMs(), idempotencyKey, settings.retentionMs());
    try (CordonClient client = genesis.connectClient()) {
      ActiveCodec codec = new ActiveCodec(client, services.createCatalog(genesis.file));
      List<VersionedCodec> codecs = codec.getCodecs();
      while (codecs.isEmpty()) {
        if (options.timeoutMs() <= Gateway.VERSION_POLL_INTERVAL_MS) {
          return printProblem(
              Problem.UNAVAILABLE, "Refused, not executed", Gateway.UNKNOWN_VERSION_REASON);
        }
        long startNs = System.nanoTime();
        Thread.sleep(Gateway.VERSION_POLL_INTERVAL_MS);
        codec.refreshCodec();
        codecs = codec.getCodecs();
        options =
            options.subtractTimeout(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
      }
      GatewayBackend backend = GatewayBackend.createForClient(client);
      ClientKey key = client.loadKey(keyFile);
      JsonRequest.Reply reply =
          new JsonRequest(request, codecs, options).submitRequest(backend, key).join();
      return switch (client.resolveRevocation(key, reply.outcome())) {
        case Outcome.Certified certified -> {
          try {
            reportResult(
                client,
                ReceiptJson.formatResponse(reply.codec(), request, certified, true),
                certified);
          } catch (IOException | RuntimeException e) {
            throw new IOException(
                "the request was executed, but its result was not decoded or saved: " + e, e);
          }
          yield CordonCommand.EXIT_SUCCESS;
        }
        case Outcome.Refused refused ->
            printProblem(
                Problem.classifyRefusal(refused), "Refused, not executed", refused.reason());
        case Outcome.Unknown unknown ->
            printProblem(
                Problem.classifyUnknown(unknown), "Unknown, may have executed", unknown.reason());
      };
    }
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

  private byte[] readInput() throws IOException {
    byte[] input =
        requestText.equals("-")
            ? System.in.readNBytes(MAX_INPUT_BYTES + 1)
            : requestText.getBytes(StandardCharsets.UTF_8);
    if (input.length > MAX_INPUT_BYTES) {
      throw new IllegalArgumentException("the request exceeds " + MAX_INPUT_BYTES + " bytes");
    }
    return input;
  }

  private int printProblem(Problem problem, String label, String reason) {
    output.printReport(problem.formatProblem(reason), List.of(label + ": " + reason));
    return CordonCommand.EXIT_FAILURE;
  }
}
