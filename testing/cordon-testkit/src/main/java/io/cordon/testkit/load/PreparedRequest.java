package io.cordon.testkit.load;

import io.cordon.api.EncodedRequest;
import io.cordon.api.ServiceCodec;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.util.List;

/** A trace line that is encoded ahead of time, to keep that work out of the timed phase. */
@SuppressWarnings("ArrayRecordComponent")
record PreparedRequest(TraceRequest line, int object, byte[] payload) {
  static final ServiceCodec CODEC = ServiceCodec.loadCodec(PrescriptionService.NAME);

  static List<PreparedRequest> prepareAll(List<TraceRequest> lines, int objectCount) {
    return lines.parallelStream()
        .map(
            line -> {
              EncodedRequest encoded = CODEC.encodeRequest(Json.parseObject(line.json()));
              return new PreparedRequest(
                  line, encoded.getObjectIndex(objectCount), encoded.payload());
            })
        .toList();
  }
}
