package io.cordon.operations.delegate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cordon.gateway.SecretFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Receives webhook notifications over HTTP on loopback, from callers that have a token. */
public final class AlertListener implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 1 << 20;

  private final HttpServer server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<String> tokens;
  private final AlertHandler handler;
  private final Consumer<String> log;

  /** An absent {@code tokenFile} is created. */
  public AlertListener(int port, Path tokenFile, AlertHandler handler, Consumer<String> log)
      throws IOException {
    tokens = SecretFiles.readOrCreateTokens(tokenFile);
    this.handler = handler;
    this.log = log;
    try {
      server =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
    } catch (IOException e) {
      throw new IOException("cannot listen on port " + port + ": " + e.getMessage(), e);
    }
    server.setExecutor(threads);
    server.createContext("/", this::answerRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      AlertHandler.Response response = createResponse(exchange);
      response
          .lines()
          .forEach(line -> log.accept(Instant.now() + " " + response.statusCode() + " " + line));
      byte[] body = (String.join("\n", response.lines()) + "\n").getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(response.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private AlertHandler.Response createResponse(HttpExchange exchange) throws IOException {
    byte[] credentials =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
            .replaceFirst("(?i)^bearer +", "")
            .getBytes(UTF_8);
    if (tokens.stream()
        .noneMatch(token -> MessageDigest.isEqual(credentials, token.getBytes(UTF_8)))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      return new AlertHandler.Response(401, List.of("the header Authorization lacks the token"));
    }
    if (!exchange.getRequestMethod().equals("POST")) {
      exchange.getResponseHeaders().set("Allow", "POST");
      return new AlertHandler.Response(405, List.of("the method must be POST"));
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    return body.length > MAX_BODY_BYTES
        ? new AlertHandler.Response(413, List.of("the body exceeds " + MAX_BODY_BYTES + " bytes"))
        : handler.handleNotification(body);
  }
}
