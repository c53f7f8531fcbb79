package io.cordon.benchmarks.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cordon.api.ObjectRouter;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.protocol.RequestIds;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.apache.commons.math3.distribution.ZipfDistribution;
import org.apache.commons.math3.random.Well19937c;

/**
 * One host's tenth of the reference deployment's prescriptions and requests. It has the test kit's
 * mix, and ranks that follow Zipf 0.99. Equal seeds give equal batches.
 */
final class CopyWorkload {
  static final int CLIENT_COUNT = 9_000;
  static final long PRELOAD_TIME_MS = 1_800_000_000_000L;

  private static final int RANKS_PER_PRESCRIPTION = 10;
  private static final int PRELOADED_CLAIM_COUNT = 3;
  private static final int RECENT_CLAIM_COUNT = 400;
  private static final int REQUEST_TIMEOUT_MS = 5_000;
  private static final int QUANTITY = 30;
  private static final int STANDING_ORDER_COUNT = 10;
  private static final long VALIDITY_MS = 3_000_000_000_000L;
  private static final long[] REFILL_INTERVALS_MS = {0, 0, 2_000, 2_000_000_000};

  private static final int MAX_CLIENT_SKEW_MS = 100;

  /** False gives the ids of release 0.5.0, and of requests with an idempotency key. */
  private static final boolean NAMES_PERIODS = !Boolean.getBoolean("random.ids");

  private record Claim(int prescription, int client, String claimId) {}

  private final int shardCount;
  private final int objectsPerShard;
  private final int prescriptionCount;
  private final int seed;
  private final SplittableRandom random;
  private final ZipfDistribution ranks;
  private final Claim[] recentClaims = new Claim[RECENT_CLAIM_COUNT];
  private IntConsumer prescriptionListener = _ -> {};
  private int claimCount;
  private int registeredCount;

  CopyWorkload(int shardCount, int objectsPerShard, int prescriptionCount, int seed) {
    this.shardCount = shardCount;
    this.objectsPerShard = objectsPerShard;
    this.prescriptionCount = prescriptionCount;
    this.seed = seed;
    random = new SplittableRandom(seed);
    ranks =
        new ZipfDistribution(
            new Well19937c(seed), prescriptionCount * RANKS_PER_PRESCRIPTION, /* exponent= */ 0.99);
  }

  /** {@code listener} gets the prescription of each later request. */
  void setPrescriptionListener(IntConsumer listener) {
    prescriptionListener = listener;
  }

  int getObject(int prescription) {
    return ObjectRouter.getObjectIndex(
        getId(prescription).getBytes(UTF_8), shardCount * objectsPerShard);
  }

  /** Passes the client and the payload of each request that preloads {@code prescription}. */
  static void listPreloadRequests(int prescription, BiConsumer<Integer, byte[]> consumer) {
    int client = getRegistrant(prescription);
    consumer.accept(client, createRegistration(prescription).encode().payload());
    for (int claim = 0; claim < PRELOADED_CLAIM_COUNT; claim++) {
      consumer.accept(
          client,
          new PrescriptionRequest.Reverse(getId(prescription), "preloaded-" + claim)
              .encode()
              .payload());
    }
  }

  /** Returns one round's encoded batch of each shard. */
  List<byte[]> createRound(int requestCount, long logTimeMs) {
    List<Batch.Builder> batches = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      batches.add(Batch.newBuilder().setShard(shard));
    }
    for (int index = 0; index < requestCount; index++) {
      Request.Builder request =
          drawRequest()
              .setRequestId(drawRequestId(logTimeMs))
              .setSessionId(drawBytes(32))
              .setDeadlineMs(logTimeMs + REQUEST_TIMEOUT_MS);
      batches
          .get(request.getObject() / objectsPerShard)
          .addRequests(SignedRequest.newBuilder().setRequest(request).setSignature(drawBytes(64)));
    }
    return batches.stream().map(batch -> batch.build().toByteArray()).toList();
  }

  private Request.Builder drawRequest() {
    int percentile = random.nextInt(100);
    int client = random.nextInt(CLIENT_COUNT);
    if (percentile < 10) {
      int prescription = prescriptionCount + (seed << 22) + registeredCount++;
      return createRequest(prescription, client, createRegistration(prescription));
    }
    if (percentile < 27 && claimCount > 0) {
      Claim claim = recentClaims[random.nextInt(Math.min(claimCount, RECENT_CLAIM_COUNT))];
      return createRequest(claim.prescription, claim.client, createFollowUp(claim, percentile));
    }
    if (percentile == 99) {
      int prescription = random.nextInt(STANDING_ORDER_COUNT, prescriptionCount);
      return createRequest(
          prescription,
          getRegistrant(prescription),
          new PrescriptionRequest.Cancel(getId(prescription)));
    }
    int prescription = drawPrescription();
    String id = getId(prescription);
    return createRequest(
        prescription,
        client,
        percentile >= 77
            ? new PrescriptionRequest.Get(id)
            : new PrescriptionRequest.Authorize(id, addClaim(prescription, client), QUANTITY));
  }

  private PrescriptionRequest createFollowUp(Claim claim, int percentile) {
    String id = getId(claim.prescription);
    if (percentile < 20) {
      return new PrescriptionRequest.Reverse(id, claim.claimId);
    }
    return percentile < 24
        ? new PrescriptionRequest.Rebill(
            id, claim.claimId, addClaim(claim.prescription, claim.client), QUANTITY / 2)
        : new PrescriptionRequest.Authorize(id, claim.claimId, QUANTITY);
  }

  private int drawPrescription() {
    int rank;
    do {
      rank = ranks.sample();
    } while (rank % RANKS_PER_PRESCRIPTION != RANKS_PER_PRESCRIPTION / 2);
    return rank / RANKS_PER_PRESCRIPTION;
  }

  private String addClaim(int prescription, int client) {
    Claim claim = new Claim(prescription, client, "C" + seed + "-" + claimCount);
    recentClaims[claimCount++ % RECENT_CLAIM_COUNT] = claim;
    return claim.claimId;
  }

  private Request.Builder createRequest(int prescription, int client, PrescriptionRequest request) {
    prescriptionListener.accept(prescription);
    return Request.newBuilder()
        .setClient(client)
        .setObject(getObject(prescription))
        .setPayload(ByteString.copyFrom(request.encode().payload()));
  }

  private static PrescriptionRequest.Register createRegistration(int prescription) {
    boolean isStandingOrder = prescription < STANDING_ORDER_COUNT;
    return new PrescriptionRequest.Register(
        getId(prescription),
        "PT-" + (100_000_000 + prescription / 3),
        "NDC-" + (10_000 + prescription % 2_000),
        QUANTITY,
        isStandingOrder ? 1_000_000 : 1 + prescription / 4 % 12,
        isStandingOrder ? 0 : REFILL_INTERVALS_MS[prescription % REFILL_INTERVALS_MS.length],
        VALIDITY_MS);
  }

  private static String getId(int prescription) {
    return "RX-" + prescription;
  }

  private static int getRegistrant(int prescription) {
    return prescription % CLIENT_COUNT;
  }

  /** The clients' clocks and delays differ by up to two rounds. */
  private ByteString drawRequestId(long logTimeMs) {
    long timeMs = logTimeMs - random.nextInt(MAX_CLIENT_SKEW_MS);
    ByteString id = drawBytes(RequestIds.RANDOM_BYTES + Long.BYTES);
    return NAMES_PERIODS ? RequestIds.createId(timeMs, id.toByteArray(), /* sequence= */ 0) : id;
  }

  private ByteString drawBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
