package io.cordon.benchmarks.pages;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.cordon.api.Service;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Computes the expected answers of a {@link CopyTrial} on a hash map, without a trie or a store.
 */
final class CopyModel {
  private final Service service;
  private final int prescriptionCount;
  private final int objectCount;
  private final MapContext context = new MapContext();
  private final BitSet preloadedPrescriptions = new BitSet();

  CopyModel(Service service, int prescriptionCount, int objectCount) {
    this.service = service;
    this.prescriptionCount = prescriptionCount;
    this.objectCount = objectCount;
  }

  /** Precedes each request for {@code prescription}, so the map has only the used ones. */
  void preloadPrescription(int prescription) {
    if (prescription < prescriptionCount && !preloadedPrescriptions.get(prescription)) {
      preloadedPrescriptions.set(prescription);
      context.preloadPrescription(service, prescription);
    }
  }

  /** Returns the result payloads of one round, in order of execution. */
  List<ByteString> executeRound(List<byte[]> encodedBatches, long logTimeMs) throws IOException {
    List<ByteString> answers = new ArrayList<>();
    for (byte[] encoded : encodedBatches) {
      for (SignedRequest signed : Batch.parseFrom(encoded).getRequestsList()) {
        Request request = signed.getRequest();
        context.setCall(request.getClient(), logTimeMs, request.getObject(), objectCount);
        answers.add(
            ByteString.copyFrom(service.execute(context, request.getPayload().toByteArray())));
      }
    }
    return answers;
  }

  /** Throws unless the next values of {@code actualAnswers} are {@code expectedAnswers}. */
  static void compareAnswers(
      List<ByteString> expectedAnswers, CodedInputStream actualAnswers, int round)
      throws IOException {
    for (int index = 0; index < expectedAnswers.size(); index++) {
      checkInvariant(
          actualAnswers.readBytes().equals(expectedAnswers.get(index)),
          "answer %d of round %d differs from the model's",
          index,
          round);
    }
  }
}
