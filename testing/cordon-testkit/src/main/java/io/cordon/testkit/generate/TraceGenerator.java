package io.cordon.testkit.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Writes a trace with Poisson arrivals and Zipf popularity. The preload registers exactly the
 * prescriptions that the timed requests use. docs/testing.md gives the mix of operations.
 */
public final class TraceGenerator {
  /** {@code prescriptionCount} is the size of the population that requests are drawn from. */
  public record Settings(
      double rate, double seconds, int pharmacyCount, int prescriptionCount, long seed) {
    public Settings {
      if (!(rate > 0 && seconds > 0 && rate * seconds <= Integer.MAX_VALUE)) {
        throw new InputException(
            "--rate and --seconds must be positive, with a product below 2^31, got %s and %s"
                .formatted(rate, seconds));
      }
      InputException.requireAtLeast("--pharmacies", pharmacyCount, 1);
      InputException.requireAtLeast("--prescriptions", prescriptionCount, 1);
    }
  }

  private record Claim(int prescription, int pharmacy, long number, int quantity) {}

  private static final int RECENT_CLAIM_COUNT = 4096;

  private final Settings settings;
  private final ZipfDistribution popularity;

  /** The prescriptions of this trace alone. Ranks beyond their count are new registrations. */
  private final Population ownPopulation;

  private Population population;
  private double rampSeconds;
  private int undoPercent;
  private int optionsPercent;

  public TraceGenerator(Settings settings) {
    this.settings = settings;
    this.popularity = new ZipfDistribution(settings.prescriptionCount());
    ownPopulation =
        new Population(
            settings.prescriptionCount(), settings.pharmacyCount(), settings.seed(), false);
    population = ownPopulation;
  }

  /** Draws from preloaded prescriptions. Traces with different seeds add up to one Zipf load. */
  public TraceGenerator(double rate, double seconds, Population preloaded, long seed) {
    this(
        new Settings(
            rate, seconds, preloaded.pharmacyCount(), preloaded.prescriptionCount(), seed));
    population = preloaded;
  }

  /** Makes the rate rise linearly from 0 during the first {@code seconds} of the trace. */
  public void setRampSeconds(double seconds) {
    if (!(seconds >= 0 && seconds <= settings.seconds())) {
      throw new InputException("--ramp-seconds must be from 0 to --seconds, got " + seconds);
    }
    rampSeconds = seconds;
  }

  /** Gives this share of the requests to registering clients that cancel, reinstate and reverse. */
  public void setUndoPercent(int percent) {
    if (percent < 0 || percent > 100) {
      throw new InputException("--undo-percent must be from 0 to 100, got " + percent);
    }
    undoPercent = percent;
  }

  /**
   * Gives this share of the requests to partial fills, overrides and transfers. Unless it is 0, the
   * prescriptions that the trace registers allow overrides.
   */
  public void setOptionsPercent(int percent) {
    if (percent < 0 || percent > 100) {
      throw new InputException("--options-percent must be from 0 to 100, got " + percent);
    }
    optionsPercent = percent;
  }

  /** Returns the number of lines written. */
  public long writeTrace(Path file) throws IOException {
    // The timed part is generated twice so that the preload can precede it without buffering.
    BitSet used = new BitSet();
    long timedCount = new Pass(used, _ -> {}).generateTimedRequests();
    if (population.preloaded()) {
      used.clear();
    }
    try (PrintWriter writer = new PrintWriter(Files.newBufferedWriter(file))) {
      Consumer<ObjectNode> output = line -> writer.append(Json.formatLine(line)).append('\n');
      used.stream().forEach(prescription -> output.accept(createRegister(-1, prescription)));
      new Pass(new BitSet(), output).generateTimedRequests();
      if (writer.checkError()) {
        throw new IOException("cannot write " + file);
      }
    }
    return used.cardinality() + timedCount;
  }

  private Population getPopulation(int prescription) {
    return prescription < settings.prescriptionCount() ? population : ownPopulation;
  }

  private ObjectNode createRegister(double atMs, int prescription) {
    Population.Registration registration =
        getPopulation(prescription).getRegistration(prescription);
    PrescriptionRequest.Register terms = registration.request();
    ObjectNode request =
        createRequest(atMs, registration.pharmacy(), "register", prescription)
            .put("patient_id", terms.patientId())
            .put("drug_code", terms.drugCode())
            .put("quantity_per_fill", terms.quantityPerFill())
            .put("fills", terms.fills())
            .put("min_refill_interval_ms", terms.minRefillIntervalMs())
            .put("valid_for_ms", terms.validForMs());
    return optionsPercent > 0 ? request.put("allows_override", true) : request;
  }

  private ObjectNode createRequest(double atMs, int pharmacy, String op, int prescription) {
    return Json.MAPPER
        .createObjectNode()
        .put("at_ms", atMs)
        .put("pharmacy", pharmacy)
        .put("op", op)
        .put("prescription_id", getPopulation(prescription).getId(prescription));
  }

  /** One generation of the timed requests. Every pass produces the same requests. */
  private final class Pass {
    private final SplittableRandom random = new SplittableRandom(settings.seed());
    private final List<Claim> recentClaims = new ArrayList<>();
    private final BitSet used;
    private final Consumer<ObjectNode> output;
    private int nextPrescription = settings.prescriptionCount();
    private long claimCount;

    Pass(BitSet used, Consumer<ObjectNode> output) {
      this.used = used;
      this.output = output;
    }

    long generateTimedRequests() {
      // Given their count, Poisson arrivals are sorted uniform times; this draws them in order.
      double fullRateSeconds = settings.seconds() - rampSeconds / 2;
      long requestCount = Math.max(1, Math.round(settings.rate() * fullRateSeconds));
      double remaining = 1;
      for (long left = requestCount; left > 0; left--) {
        remaining *= StrictMath.pow(1 - random.nextDouble(), 1.0 / left);
        double elapsed = (1 - remaining) * fullRateSeconds;
        double atSeconds =
            elapsed < rampSeconds / 2
                ? Math.sqrt(2 * rampSeconds * elapsed)
                : elapsed + rampSeconds / 2;
        output.accept(drawRequest(Math.floor(atSeconds * 1e6) / 1e3));
      }
      return requestCount;
    }

    private ObjectNode drawRequest(double atMs) {
      if (undoPercent > 0 && !recentClaims.isEmpty() && random.nextInt(100) < undoPercent) {
        return createUndo(atMs);
      }
      if (optionsPercent > 0 && !recentClaims.isEmpty() && random.nextInt(100) < optionsPercent) {
        return createWithOptions(atMs);
      }
      int percentile = random.nextInt(100);
      if (percentile < 10) {
        return createRegister(atMs, nextPrescription++);
      } else if (percentile < 27 && !recentClaims.isEmpty()) {
        return createFollowUp(atMs, percentile - 10);
      } else if (percentile == 99) {
        int prescription = random.nextInt(settings.prescriptionCount());
        if (prescription >= Population.STANDING_ORDER_COUNT) {
          used.set(prescription);
          return createRequest(
              atMs, population.getRegistration(prescription).pharmacy(), "cancel", prescription);
        }
      }
      int prescription = popularity.drawRank(random);
      used.set(prescription);
      int pharmacy = random.nextInt(settings.pharmacyCount());
      if (percentile >= 77) {
        return createRequest(atMs, pharmacy, "get", prescription);
      }
      int quantity =
          population.getRegistration(prescription).request().quantityPerFill()
              * (random.nextInt(50) == 0 ? 2 : 1);
      return createAuthorize(atMs, createClaim(prescription, pharmacy, quantity));
    }

    /** Reinstatements outnumber cancellations, so that most claims can still be approved. */
    private ObjectNode createUndo(double atMs) {
      Claim claim = recentClaims.get(random.nextInt(recentClaims.size()));
      int registrant = population.getRegistration(claim.prescription()).pharmacy();
      int kind = random.nextInt(10);
      if (kind < 5) {
        return createRequest(
            atMs, registrant, kind == 0 ? "cancel" : "reinstate", claim.prescription());
      }
      return createRequest(atMs, registrant, "reverse", claim.prescription())
          .put("claim_id", "C-" + claim.number())
          .put(TraceRequest.CLAIM_PHARMACY_FIELD, claim.pharmacy());
    }

    /** Follows a recent claim. Assignments are rare and short, so that most claims are approved. */
    private ObjectNode createWithOptions(double atMs) {
      Claim recent = recentClaims.get(random.nextInt(recentClaims.size()));
      int prescription = recent.prescription();
      int registrant = population.getRegistration(prescription).pharmacy();
      int kind = random.nextInt(20);
      if (kind < 2) {
        return createRequest(
                atMs, kind == 0 ? registrant : recent.pharmacy(), "transfer", prescription)
            .put(
                "to_pharmacy",
                kind == 0 ? recent.pharmacy() : random.nextInt(settings.pharmacyCount()));
      } else if (kind < 6) {
        return createRequest(atMs, registrant, "unassign", prescription);
      }
      Claim claim =
          createClaim(prescription, recent.pharmacy(), Math.max(1, recent.quantity() / 3));
      ObjectNode request =
          createAuthorize(atMs, claim)
              .put("quantity", claim.quantity() - 0.25 * random.nextInt(4))
              .put("days_supply", random.nextInt(1, 91));
      if (kind < 13) {
        request.put("partial_claim_id", "C-" + recent.number());
      } else if (kind < 17) {
        request.put("override_reason", "vacation supply");
      }
      return request;
    }

    /** Of 17 follow-ups to a recent claim, 10 reverse it, 4 rebill it and 3 repeat it. */
    private ObjectNode createFollowUp(double atMs, int kind) {
      Claim claim = recentClaims.get(random.nextInt(recentClaims.size()));
      if (kind >= 14) {
        return createAuthorize(atMs, claim);
      }
      ObjectNode request =
          createRequest(
                  atMs, claim.pharmacy(), kind < 10 ? "reverse" : "rebill", claim.prescription())
              .put("claim_id", "C-" + claim.number());
      if (kind >= 10) {
        Claim replacement =
            createClaim(claim.prescription(), claim.pharmacy(), Math.max(1, claim.quantity() / 2));
        request
            .put("new_claim_id", "C-" + replacement.number())
            .put("quantity", replacement.quantity());
      }
      return request;
    }

    private ObjectNode createAuthorize(double atMs, Claim claim) {
      return createRequest(atMs, claim.pharmacy(), "authorize", claim.prescription())
          .put("claim_id", "C-" + claim.number())
          .put("quantity", claim.quantity());
    }

    private Claim createClaim(int prescription, int pharmacy, int quantity) {
      Claim claim = new Claim(prescription, pharmacy, claimCount++, quantity);
      if (recentClaims.size() < RECENT_CLAIM_COUNT) {
        recentClaims.add(claim);
      } else {
        recentClaims.set((int) (claim.number() % RECENT_CLAIM_COUNT), claim);
      }
      return claim;
    }
  }
}
