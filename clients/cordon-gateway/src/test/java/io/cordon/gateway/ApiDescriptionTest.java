package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

class ApiDescriptionTest extends GatewayFixture {
  private record OtherCodec(Optional<String> findSchemas) implements ServiceCodec {
    @Override
    public String getServiceName() {
      return "other";
    }

    @Override
    public EncodedRequest encodeRequest(Map<String, ?> request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Object> decodeResult(byte[] result) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void theManualHasTheDescriptionOfThePrescriptionService() throws Exception {
    Path file = Path.of("../../docs/openapi.yaml");
    String served = sendGet("/openapi.yaml").body();
    if (Boolean.getBoolean("golden.update")) {
      Files.writeString(file, served);
    }
    assertThat(Files.readString(file)).as("-Dgolden.update rewrites %s", file).isEqualTo(served);
  }

  @Test
  void theSchemasAreThoseOfTheActiveVersion() throws Exception {
    assertThat(fetchSchemas()).containsKey("AuthorizeRequest");

    activateCodec(
        Optional.of("\uFEFF---\r\n{\"Request\": {\"type\": \"array\"}, \"Result\": {}}\r\n"));
    assertThat(fetchSchemas())
        .containsEntry("Request", Map.of("type", "array"))
        .containsKey("Response")
        .doesNotContainKey("AuthorizeRequest");

    activateCodec(Optional.empty());
    assertThat(fetchSchemas()).containsEntry("Request", Map.of("type", "object"));

    codecs = List.of();
    assertThat(sendGet("/openapi.yaml").statusCode()).isEqualTo(503);
  }

  @Test
  void malformedSchemasAreNamed() throws Exception {
    for (String schemas : List.of("{", "Request: {}", "{Request: {}, Result: {}, Receipt: {}}")) {
      activateCodec(Optional.of(schemas));
      assertThat(sendGet("/openapi.yaml").body()).contains("the schemas of service 'other'");
    }
  }

  private void activateCodec(Optional<String> schemas) {
    codecs = List.of(new VersionedCodec(new OtherCodec(schemas), ByteString.copyFromUtf8("jar")));
  }

  private Map<String, Object> fetchSchemas() throws Exception {
    Map<String, Map<String, Map<String, Object>>> document =
        new Yaml().load(sendGet("/openapi.yaml").body());
    return document.get("components").get("schemas");
  }
}
