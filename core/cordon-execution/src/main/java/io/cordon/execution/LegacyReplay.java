package io.cordon.execution;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import java.util.EnumSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Searches for the execution of a {@link ServiceResolver#isLegacyHeight legacy height} that a copy
 * has signed. Nothing recorded the caches and hashes that decided whether a call reached a limit,
 * but the signed header shows which outcome occurred. No other header is ever preferred to the
 * first replay's.
 *
 * @param <T> an execution of a batch, or of its block in an archive
 */
public final class LegacyReplay<T> {
  /** Bounds the search for a header that no variant reproduces. */
  private static final int MAX_CALL_COUNT = 16_384;

  private enum Variant {
    UNCHANGED,
    RAISED_STEP_LIMIT,
    STEP_LIMIT_EXCEEDED,
    DEPTH_LIMIT_EXCEEDED,
    OPTIMIZED_CALL_HASH,
    OPTIMIZED_INITIALIZER_HASH,
    OPTIMIZED_STRING_HASH,
    RELEASE_0_3_FRAMES
  }

  private final Service service;
  private final int containmentVersion;
  private final int callCount;
  private final Function<Service, T> execution;
  private final Function<T, Object> signedContent;
  private final Predicate<T> contradictsSignature;
  private int totalCallCount;

  /**
   * {@code execution} executes the height from its start state, with the given service, in at most
   * {@code callCount} calls. {@code signedContent} extracts what a signature covers.
   */
  public LegacyReplay(
      Service service,
      int containmentVersion,
      int callCount,
      Function<Service, T> execution,
      Function<T, Object> signedContent,
      Predicate<T> contradictsSignature) {
    this.service = service;
    this.containmentVersion = containmentVersion;
    this.callCount = callCount;
    this.execution = execution;
    this.signedContent = signedContent;
    this.contradictsSignature = contradictsSignature;
  }

  /** Returns the signed execution, or {@code firstReplay} if no variant has the signed header. */
  public T findSignedExecution(T firstReplay) {
    // The first replay can have filled a cache that the signer had.
    T executed = executeVariants(_ -> Variant.UNCHANGED);
    if (contradictsSignature.test(executed)) {
      executed = executeVariants(_ -> Variant.RAISED_STEP_LIMIT);
    }
    if (containmentVersion == 0 && contradictsSignature.test(executed)) {
      executed = executeVariants(_ -> Variant.RELEASE_0_3_FRAMES);
    }
    if (contradictsSignature.test(executed)) {
      executed = optimizeStringHash(firstReplay, Variant.UNCHANGED, Variant.OPTIMIZED_CALL_HASH);
    }
    if (contradictsSignature.test(executed)) {
      executed = optimizeInitializers();
    }
    for (Variant variant :
        EnumSet.range(Variant.RAISED_STEP_LIMIT, Variant.OPTIMIZED_STRING_HASH)) {
      for (int index = 0; index < callCount && canContinue(executed); index++) {
        int changedIndex = index;
        executed = executeVariants(call -> call == changedIndex ? variant : Variant.UNCHANGED);
      }
    }
    return contradictsSignature.test(executed) ? firstReplay : executed;
  }

  /** The JVM can have optimized or deoptimized the hash before any call that it changes. */
  private T optimizeStringHash(T throwingReplay, Variant throwing, Variant optimized) {
    T executed = executeVariants(_ -> optimized);
    if (signedContent.apply(executed).equals(signedContent.apply(throwingReplay))) {
      return executed;
    }
    for (int index = 1; index < callCount && canContinue(executed); index++) {
      int firstIndex = index;
      executed = executeVariants(call -> call < firstIndex ? throwing : optimized);
    }
    for (int index = 1; index < callCount && canContinue(executed); index++) {
      int endIndex = index;
      executed = executeVariants(call -> call < endIndex ? optimized : throwing);
    }
    return executed;
  }

  /** The JVM can have optimized the hash before it loaded the jar. */
  private T optimizeInitializers() {
    T executed = executeVariants(_ -> Variant.OPTIMIZED_INITIALIZER_HASH);
    return contradictsSignature.test(executed)
        ? optimizeStringHash(
            executed, Variant.OPTIMIZED_INITIALIZER_HASH, Variant.OPTIMIZED_STRING_HASH)
        : executed;
  }

  private boolean canContinue(T executed) {
    return totalCallCount < MAX_CALL_COUNT && contradictsSignature.test(executed);
  }

  private T executeVariants(IntFunction<Variant> variantByCallIndex) {
    return execution.apply(new VariedService(variantByCallIndex));
  }

  private final class VariedService implements CachingService {
    private final IntFunction<Variant> variantByCallIndex;
    private int callIndex;

    VariedService(IntFunction<Variant> variantByCallIndex) {
      this.variantByCallIndex = variantByCallIndex;
    }

    @Override
    public String getName() {
      return service.getName();
    }

    @Override
    public OptionalLong getRetentionMs(Map<String, String> settings) {
      return service.getRetentionMs(settings);
    }

    @Override
    public byte[] execute(ServiceContext context, byte[] payload) {
      return executeWithRetry(context, payload, _ -> false);
    }

    @Override
    public byte[] executeWithRetry(
        ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
      totalCallCount++;
      Variant variant = variantByCallIndex.apply(callIndex++);
      if (variant == Variant.STEP_LIMIT_EXCEEDED || variant == Variant.DEPTH_LIMIT_EXCEEDED) {
        throwLimitFailure(context, variant == Variant.DEPTH_LIMIT_EXCEEDED);
      }
      if (!(service instanceof CachingService jarService)) {
        return service.execute(context, payload);
      }
      ReplayMode mode =
          switch (variant) {
            case RAISED_STEP_LIMIT -> ReplayMode.RAISED_STEP_LIMIT;
            case OPTIMIZED_CALL_HASH -> ReplayMode.OPTIMIZED_CALL_HASH;
            case OPTIMIZED_INITIALIZER_HASH -> ReplayMode.OPTIMIZED_INITIALIZER_HASH;
            case OPTIMIZED_STRING_HASH -> ReplayMode.OPTIMIZED_STRING_HASH;
            case RELEASE_0_3_FRAMES -> ReplayMode.RELEASE_0_3_FRAMES;
            default -> ReplayMode.DEFAULT;
          };
      return jarService.selectMode(mode).executeWithRetry(context, payload, prepareRetry);
    }

    /** Each of these failures has a fixed charge, wherever the call was when it occurred. */
    private void throwLimitFailure(ServiceContext context, boolean isDepthLimit) {
      Error error =
          isDepthLimit ? new StackOverflowError() : new Error("the call exceeded the step limit");
      if (containmentVersion > 0) {
        throw new LimitExceededException(error);
      }
      if (!isDepthLimit) {
        context.chargeBudget(Long.MAX_VALUE);
      }
      throw error;
    }
  }
}
