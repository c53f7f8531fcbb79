package io.cordon.testkit.load;

import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.util.List;
import java.util.Map;

/** A trace line that is encoded ahead of time, to keep that work out of the timed phase. */
@SuppressWarnings("ArrayRecordComponent")
record PreparedRequest(TraceRequest line, int object, byte[] payload) {
  static final ServiceCodec CODEC = ServiceCodec.loadCodec(PrescriptionService.NAME);

  static List<PreparedRequest> prepareAll(List<TraceRequest> lines, int objectCount) {
    return lines.parallelStream()
        .map(
            line -> {
              Map<String, Object> fields =
                  TraceRequest.extractRequest(Json.parseObject(line.json()));
              EncodedRequest encoded = CODEC.encodeRequest(fields);
              return new PreparedRequest(
                  line, encoded.getObjectIndex(objectCount), encoded.payload());
            })
        .toList();
  }
}
