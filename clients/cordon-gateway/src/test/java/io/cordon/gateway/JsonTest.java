package io.cordon.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void encodeTreeWritesOneUtf8LineWithStandardBase64() {
    byte[] record = new byte[10_000];
    new SplittableRandom(1).nextBytes(record);
    String text = ("é" + Character.toString(0x20BB7)).repeat(5_000);

    ObjectNode tree = Json.createObject().put("text", text).put("record", record);
    byte[] line = Json.encodeTree(tree);
    assertThat(Json.encodeTree(Json.compactTree(tree))).isEqualTo(line);

    assertThat(new String(line, UTF_8))
        .isEqualTo(
            "{\"text\":\"%s\",\"record\":\"%s\"}\n",
            text, Base64.getEncoder().encodeToString(record));
  }

  /** A name that two parses share is in a table that outlives the request. */
  @Test
  void anEchoGivesACodecTheSameNumbersAsItsRequest() {
    ObjectNode request =
        Json.parseObject("{\"a\":[5.00,5,0.0,50.0,5.25,-7e0]}".getBytes(StandardCharsets.UTF_8));
    ObjectNode echo = Json.parseResponse(Json.encodeTree(Json.compactTree(request)));

    assertThat(Json.convertToMap(echo)).isEqualTo(Json.convertToMap(request));
    assertThat(RequestAnnotation.hashJson(echo)).isEqualTo(RequestAnnotation.hashJson(request));
  }

  @Test
  void noFieldNameIsRetainedBetweenParses() {
    byte[] body = ("{\"" + "n".repeat(40_000) + "\":1}").getBytes(UTF_8);

    assertThat(Json.parseObject(body).fieldNames().next())
        .isNotSameAs(Json.parseObject(body).fieldNames().next());
  }

  @Test
  void encodeTreePreservesUnpairedSurrogates() {
    String high = String.valueOf(Character.MIN_HIGH_SURROGATE);
    for (String text : List.of(high, high + "x", high + high, "x" + Character.MIN_LOW_SURROGATE)) {
      ObjectNode tree = Json.createObject().put("text", text);
      assertThat(Json.encodeTree(Json.compactTree(tree))).isEqualTo(Json.encodeTree(tree));
      assertThat(Json.parseObject(Json.encodeTree(tree)).path("text").asText()).isEqualTo(text);
    }
  }
}
