package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(50)
class GatewayMemoryTest extends GatewayFixture {
  private static final String LARGE_BODY =
      BODY.replace("}", ",\"note\":\"" + "x".repeat(65_000) + "\"}");

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    completionGate.complete(true);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void headersThatFollowACompleteRequestCountTowardTheLimit() throws IOException {
    for (int index = 0; index < 200; index++) {
      Socket socket =
          sendText(
              "GET /livez HTTP/1.1\r\nHost: [::1]\r\n\r\nGET /livez HTTP/1.1\r\nHost: [::1]\r\n"
                  + "a:b\r\n".repeat(390));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
    assertThat(sockets.getFirst().getInputStream().readAllBytes()).asString().contains("\"ok\"");
  }

  @Test
  void completeRequestsLeaveNoCharge() throws IOException {
    String request = "GET /livez HTTP/1.1\r\nHost: [::1]\r\n" + "a:b\r\n".repeat(390) + "\r\n";
    for (int index = 0; index < 200; index++) {
      assertThat(sendText(request.repeat(1 + index % 2)).getInputStream().read()).isEqualTo('H');
    }
    sockets.getFirst().getOutputStream().write("GET /other HTTP/1.0\r\n\r\n".getBytes(UTF_8));
    assertThat(sockets.getFirst().getInputStream().readAllBytes())
        .asString()
        .contains("HTTP/1.1 404");
  }

  @Test
  void aCallerWithManyLargeRequestsInProgressIsRefusedAndOthersAreNot() throws Exception {
    scriptedOutcome = new Outcome.Unknown("timeout");
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    completionGate = gate;
    String request =
        "POST /v1/requests HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(TOKEN, LARGE_BODY.length(), LARGE_BODY);
    while (submissions.size() == sockets.size()) {
      assertThat(sockets.size() * LARGE_BODY.length())
          .as("bytes of admitted bodies")
          .isLessThan(32 << 20);
      Socket socket = sendText(request);
      while (submissions.size() < sockets.size() && socket.getInputStream().available() == 0) {
        Thread.sleep(1);
      }
    }
    assertProblem(sendPost(LARGE_BODY), 503, false);
    completionGate = CompletableFuture.completedFuture(true);
    assertThat(sendRawPost("localhost", OTHER_TOKEN, LARGE_BODY)).startsWith("HTTP/1.1 504");

    gate.complete(true);
    assertThat(sockets.getFirst().getInputStream().readAllBytes())
        .asString()
        .startsWith("HTTP/1.1 504");
    scriptedOutcome = null;
    assertThat(parseBody(sendPost(LARGE_BODY), 200).at("/request/note").asText()).hasSize(65_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnreadResponseIsWrittenInPartsAndChargedUnlessItIsShared(boolean shared) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {}
            });
    ByteBuf writable = Unpooled.wrappedBuffer(new byte[ConnectionTable.MAX_INCOMPLETE_BYTES + 1]);
    ByteBuf body = shared ? writable.asReadOnly() : writable;
    new ResponseWriter(
            channel,
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body),
            new ConnectionTable(1).addConnection(channel).createCharge(),
            () -> {})
        .startWriting();
    assertThat(body.readerIndex()).isBetween(1, 16 << 10);
    assertThat(channel.isOpen()).isEqualTo(shared);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ciphertextIsChargedUntilItGivesPlaintext(boolean decrypted) {
    EmbeddedChannel channel = new EmbeddedChannel();
    CiphertextCounter counter =
        new CiphertextCounter(new ConnectionTable(1).addConnection(channel).createCharge());
    channel.pipeline().addLast(counter);
    if (decrypted) {
      channel.pipeline().addLast(counter.createPlaintextHandler());
    }
    channel.writeInbound(
        Unpooled.wrappedBuffer(new byte[2 * ConnectionTable.MAX_INCOMPLETE_BYTES]));
    assertThat(channel.isOpen()).isEqualTo(decrypted);
  }

  @Test
  void aHeadResponseHasNoBodyAndARequestWithTwoLengthsIsRefused() throws IOException {
    assertThat(sendRaw(gateway.getAddress(), "HEAD /openapi.yaml HTTP/1.0\r\n\r\n"))
        .containsPattern("content-length: [1-9]")
        .endsWith("\r\n\r\n");
    assertThat(
            sendRaw(
                gateway.getAddress(),
                "GET /livez HTTP/1.1\r\nHost: [::1]\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 400");
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(gateway.getAddress().getAddress(), gateway.getAddress().getPort());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }
}
